# CORE-31. Blind models that agreed outvoted a specialist

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** The labels were right, and eight blind models went by one irrelevant feature. A later specialist's class had an AUROC of 0.58, and the labels were still blamed.

**Cause.** The fix of L-47 gave a doubted clinic the least skill, so that clinics stay trimmed, and each model that agreed inherited that.

**Fix.** A doubted model has no weight, unless the exchange has no hospital. The warning ends once a model knows the class.

**Cost.** Beside hospitals, the clinics are not trimmed in a class whose validation column is wrong. All voices take part in its vote.

**Test.** `TestBlindModelsThatAgreeGiveWayToASpecialistAndBlameNoLabels`.
