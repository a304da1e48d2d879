# FILE-45. A vendor's output "nodule-" passed for the class

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** With the outputs `nodule-` and `nodule+`, the right settings were refused, and the inverted ones uploaded.

**Cause.** Names were compared without their marks.

**Fix.** A stated name that denies the class, by a sign or a word such as "no", is no spelling of it.

**Test.** `test_an_output_that_denies_a_class_does_not_pass_for_it`.
