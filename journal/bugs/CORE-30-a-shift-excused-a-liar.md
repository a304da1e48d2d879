# CORE-30. A shift excused a liar's noise in a rare class

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** A hospital uploaded noise about a half, and was not muted. The AUROC fell from 0.91 to 0.69.

**Cause.** The fix of L-14 took an upload with a frozen score for unscored, though it had a weight. And where nobody is scored, it asked for skill only from 20 audit cases on.

**Fix.** Only uploads with no quality weight are excused. Where no scored site passes they count in full, so they must show skill from five cases on.

**Cost.** Where nobody is scored, an honest shifted model can be muted in a class that it hardly knows, unless most are shifted.

**Test.** `TestAShiftExcusesNoUploadThatAFrozenScoreWeighs` and `TestAShiftExcusesNoNoiseInARareClassWhereNobodyIsScored`.
`TestAWeakModelIsNotMutedForItsShiftWhereNobodyIsScored` shows the cost, and is expected to fail.
