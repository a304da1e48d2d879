# STORE-203. A rewrite read the rest of a file for each payload that lay alone

State: fixed.

**How it showed.** An independent check erased a site with uploads of 140 kB. A node read 18 GB to rewrite 271 MB.

**Cause.** For a stretch of one record, `readStretch` filled all the memory that it was given, and a rewrite gave it all that was left.

**Fix.** It reads the record's length, at no cost.

**Test.** `TestARewriteReadsEachLargePayloadOnce` failed before.
