# CORE-30. A shift excused a liar's noise in a rare class

State: closed as intended.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** A hospital uploaded noise about a half, and was not muted. The AUROC fell from 0.91 to 0.69.

**Cause.** The fix of L-14 took an upload with a frozen score for unscored, though it had a weight. And where nobody is scored, it asked for skill only from 20 audit cases on.

**Fix.** Only uploads with no quality weight are excused. Where no scored site passes they count in full, so they must show skill from five cases on.

**Cost.** Where nobody is scored, an honest shifted model can be muted in a class that it hardly knows, unless most are shifted.
We tried asking for less skill, in 100 runs with eight audit cases and an honest AUROC of 0.64. At two standard errors the honest model was muted in 70 and the liar in 99; at one, in 39 and 83; at none, in 6 and 54.
A liar that counts in full does more harm than a weak model's absence until its first score, so the limit stays.

**Test.** `TestAShiftExcusesNoUploadThatAFrozenScoreWeighs` and `TestAShiftExcusesNoNoiseInARareClassWhereNobodyIsScored`.
`TestAWeakModelIsNotMutedForItsShiftWhereNobodyIsScored` shows the cost, and is expected to fail.

## In release 0.4

Where nobody is scored, a shift counts in full, and muting the weak, shifted model [raises the AUROC](../check-rows.md). A score ends it: `TestAShiftedModelIsMutedWhereNobodyIsScoredUntilItIsScoredItself`.
