# OPS-26. Erased uploads returned after a restore, if the site had begun to send them again

State: open.

**Found by.** An independent check of the fix of REST-14.

**How it showed.** A restore with no list undid 3,000 uploads and their erasure. The site sent a few again, and went offline. The operator repeated the erasure, and later admitted the site. It sent the rest, and they counted.

**Cause.** The client compared an upload's old receipt with `withdrawn_below_version` only after a lookup. What it had looked up before the withdrawal went unchecked.

**Fix.** The case above is fixed at level 2. When a sender first sees that number, or sees it change, it looks up again every pending upload that once had a receipt. A refusal as `withdrawn` makes it ask for its status at once.

**What is open.** A running sender goes by a status that may be 30 s old. If the withdrawal and its `--undo` both fall into that time, and none of its requests falls between them, it still sends those uploads. To ask before each request would only narrow that gap. To close it, an upload would have to name its old receipt, so that the ledger could judge it; that change of protocol was not tried. So after a restore, leave a minute between the two commands.

**Test.** `test_a_site_that_was_away_meanwhile_drops_its_erased_uploads` and `test_a_site_that_was_refused_one_erased_upload_drops_the_rest`. `test_a_site_that_asked_nothing_meanwhile_drops_its_erased_uploads` is expected to fail.
