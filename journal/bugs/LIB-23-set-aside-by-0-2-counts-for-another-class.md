# LIB-23. Uploads that release 0.2 had set aside counted for another class

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** A restore undid `fracture`, the site was updated, and `hernia` was appended.

**Cause.** The migration let a class whose name it did not know fit any.

**Fix.** It takes the name from the model, if that named its outputs and lacks one class. Otherwise, after a restore, the class fits none, so those uploads get `wrong_exchange` even if the same class returns.

**Test.** `test_what_release_0_2_has_set_aside_counts_only_for_its_own_class`.
