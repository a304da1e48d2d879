# REC-61. Sound models with unrelated errors looked blind

State: fixed.

**Found by** an independent check of the fix of [L-61](L-61-blind-hospitals-discredit-right-labels.md), which caused it. No release has had it.

**How it showed.** A class had 4 validation cases and a wrong audit column. Five hospitals with an AUROC of 0.9 were all muted in 12 runs of 12, and the class was called protected.

**Cause.** On so few cases, models agree by their shared errors and hardly by their knowledge. The real models share many, so our runs had not shown it.

**Fix.** A model looks blind only if two sites that pass agree, and if its own validation AUROC is under two standard errors above chance.

**Cost.** L-61 stays open where only one site knows the class.

**Test.** `TestAWrongColumnWithFewValidationCasesMutesNoSoundHospitalsWhoseErrorsAreUnrelated`.
