# ADM-201. The audit could not mute a liar in an appended class

State: fixed.

**Found by** an independent check.

**How it showed.** The report called the class protected, while one hospital took its labels from an AUROC of 0.82 to 0.59 and was never muted.

**Cause.** The audit measures each upload against a guess, which it took from the validation set. With no label there, that guess was the lowest value, so a liar earned the most on every case.

**Fix.** Where the class is not fitted, the audit's own labels count towards the guess too. Only the leader uses the guess, so this needs no level.
A first attempt did the same for any set of under 300 items. That muted sites in the fixtures of earlier releases, whose models are calibrated to the validation set's share of cases.

**Cost.** None.

**Test.** `TestALiarIsMutedInAClassThatTheValidationSetHardlyLabels`, and `TestTheReportHoldsForThePublishedLabelsThroughRandomChanges`.
