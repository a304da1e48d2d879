# REC-50. Blind clinics hid that a rare class's audit column was wrong

State: fixed.

**Found by** an independent check of the fix of [L-61](L-61-blind-hospitals-discredit-right-labels.md), which caused it. No release has had it.

**How it showed.** Sixteen blind clinics were enrolled before two sound hospitals. The column was called protected in 12 runs of 12, and the hospitals were muted in 3. One blind clinic was enough if both hospitals had the same model.

**Cause.** A failing model was compared with the first sixteen scored sites, and never with a copy of itself. So the hospitals seemed to agree with nobody.

**Fix.** It is compared with all that fail or have failed, and then with hospitals and the largest clinics. A copy agrees, and a site with no score counts for nothing. The column is now found in all 12 runs of both kinds.

**Cost.** With over 32 failures in such a class, none looks blind, and L-61 is as it was.

**Test.** `TestBlindClinicsDoNotHideAWrongColumnWithFewValidationCases`.
