# OPS-26. Erased uploads returned after a restore, if the site had begun to send them again

State: fixed at level 2.

**Found by.** An independent check of the fix of REST-14.

**How it showed.** A restore with no list undid 3,000 uploads and their erasure. The site sent a few again, and went offline. The operator repeated the erasure, and later admitted the site. It sent the rest, and they counted.

**Cause.** The client compared an upload's old receipt with `withdrawn_below_version` only after a lookup. What it had looked up before the withdrawal went unchecked.

**Fix.** Uploads and lookups name their old receipts in the header `Logitx-Replaces`, which earlier nodes ignore. The number goes into the record, and the ledger compares it. The client's own comparison is gone.

The first fix had the sender look its uploads up again when that number changed. It went by a status that could be 30 s old, so it missed a withdrawal that was undone within that time.

**Cost.** About 17 bytes in the request, and 8 in the record, for each upload that is sent again.

**Test.** Those of `test_withdrawal_after_restore.py`, and `TestARepeatedWithdrawalEndsOnlyWhatMayHaveHadAReceipt`.
