# SITE-138. After a rollback, a head was tested on its own cases

State: fixed.

**Found by** an independent check of sites.

**How it showed.** A clinic added the column `patient`, learnt, went back to its first model and resumed. That stayed at a true AUROC of 0.76, where it would have reached 0.91, and `status` reported 0.99.

**Cause.** The record named the cases of the later head. A lost record names none, with the same effect.

**Fix.** The names are dropped when the exported file changes. With no names, a head is tested again only if it gives its recorded loss, which shows that the same cases are held out. Otherwise that loss stands.

The names could have gone into the exported file, but that is handed on, and they are hashes of patients' paths.

**Cost.** If cases are added after a rollback, `status` gives no comparison until the model has been replaced.

**Test.** `test_a_head_whose_cases_are_not_noted_is_tested_again_only_on_the_same_ones`.
