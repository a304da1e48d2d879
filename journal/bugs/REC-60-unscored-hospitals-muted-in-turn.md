# REC-60. A wrong column of a rare class muted unscored hospitals in turn

State: fixed.

**Found by** an independent check of the fix of [L-61](L-61-blind-hospitals-discredit-right-labels.md), which caused it. No release has had it.

**How it showed.** Nobody was blind, and nobody had a score. All five hospitals were muted in 3 runs of 24, and the AUROC fell to 0.43.

**Cause.** In a class that is not fitted, any mute was taken for a blind site's, so the next failure carried no verdict.

**Fix.** That holds only while every site that has failed before looks blind, which one with no score never does.

**Test.** `TestAWrongColumnWithFewValidationCasesDoesNotMuteUnscoredHospitalsInTurn`. Five of its 24 seeds failed by this bug. Two more are expected to fail, by an older part of [L-13](L-13-audit-labels-of-other-items.md).
