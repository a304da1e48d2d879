# L-44. A model that was made just after a restore was stale for good

State: fixed at level 2.

**Found by.** A reading of the known issues.

**How it showed.** An agent that had been away connected first, and dated a new model by the backup's generation. The next site's proof made it stale.

**Cause.** The generation returned only with a proof.

**Fix.** The restored exchange begins at the list's generation.

**Cost and limits.** With no list from level 2 it remains, for the reason given in [L-8](L-8-stale-upload-with-no-list.md).

**Test.** `TestAListBringsBackTheGeneration`.
What remains with no list is shown by `test_a_model_that_is_made_just_after_a_restore_with_no_list_is_fresh`, which is expected to fail.
