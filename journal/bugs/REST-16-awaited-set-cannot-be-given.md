# REST-16. An awaited validation set could not be given again after an append

State: fixed.

**Found by.** An independent check of the fixes to restores.

**How it showed.** The list had appended a class, so the repeated `replace-validation` was refused for its shape. The sites waited, and `status` said nothing.

**Cause.** The fix of [REST-4](REST-4-scores-dropped-after-a-restore.md) brought the wait, and did not allow for labels with fewer columns.

**Fix.** While a set is awaited, the command takes labels of an earlier width, and leaves the later classes blank. `status`, the site's warnings and a repeated `exchange create` all name the set.

**Cost and limits.** The site's later models wait too, since they may inherit that score.

**Test.** `test_a_model_waits_for_the_validation_set_that_a_restore_has_undone`.
