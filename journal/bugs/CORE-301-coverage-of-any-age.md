# CORE-301. A large exchange's coverage could be of any age

State: fixed.

**Found by** an independent check.

**How it showed.** A minute after three sites had been withdrawn, `GET X/coverage` still counted them.

**Cause.** A node counts only when asked. If a count takes longer than a request may wait, it gave the last one, whenever that had been made.

**Fix.** The last count stands in only while it is recent: for twice the time that it took and was young for, and ten seconds. Otherwise the request waits, and is then told that the node is still counting.

**Cost.** The first request after a quiet time must be repeated, and that `status` lacks a large exchange's shortages.

**Test.** `TestOnlyARecentCountStandsInForASlowOne`. It does not build on the old code, where the check's own scene showed the bug.
