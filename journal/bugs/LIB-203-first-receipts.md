# LIB-203, REC-203. An erased or muted upload counted again after a retry or a second restore

State: fixed.

**Found by** two independent checks.

**Cause.** After a restore with no list, only the site knows that an upload once had a receipt, and says so in `Logitx-Replaces`. The spool kept just the latest receipt. A refusal cleared that, and a new receipt replaced it by one from after the mute.

**Fix.** The spool keeps each upload's first receipt in a new column, and names that one. A trigger fills it, since an independent check of the fix (LIB-313) had a program of 0.4 meet the refusal in a shared spool. An older spool gets it from the saved answers. A refused upload that has such a receipt is not trimmed while its model can still submit.

**Cost.** The spool has one more column and a trigger, which earlier releases ignore. Their programs still have the bug.

**Tests.** The four cases of `test_first_receipts.py`, which all failed before.
