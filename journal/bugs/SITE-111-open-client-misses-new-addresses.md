# SITE-111. An open client never learnt new addresses

State: fixed.

**Found by** an independent check of the sites, and as OPS-21 by one of the operator's commands.

**How it showed.** After all nodes had moved, a program that had been open meanwhile had only dead addresses. So had a reader that called only `version` and `generation`.

**Cause.** `addresses.json` was read once. Only three kinds of answer have the addresses, and such a reader asked for none.

**Fix.** The file is read before each request. A reader asks for the addresses after its first call, and again after one that comes ten minutes later. That costs such a call one more request.

**Test.** `test_a_site_and_a_reader_outlive_every_founding_node`.
