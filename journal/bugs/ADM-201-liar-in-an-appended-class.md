# ADM-201. The audit could not mute a liar in an appended class

State: fixed.

**Found by** an independent check.

**How it showed.** The report called the class protected, while one hospital took its labels from an AUROC of 0.82 to 0.59 and was never muted.

**Cause.** The audit measures each upload against a guess, which it took from the validation set. With no label there, that guess was the lowest value, so a liar earned the most on every case.

**Fix.** Where the class is not fitted, or has under 300 validation labels, the audit's own labels count towards the guess too. Only the leader uses the guess, so this needs no level.

**Cost.** None.

**Test.** `TestALiarIsMutedInAClassThatTheValidationSetHardlyLabels`, and `TestTheReportHoldsForThePublishedLabelsThroughRandomChanges`.
