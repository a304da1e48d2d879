# REST-54. The dashboard's answers ignored an awaited validation set

State: fixed.

**Found by.** A reading of the fixes for restores, and then a run on real nodes.

**How it showed.** After a restore had undone the set, the first answer was "Not measured", or went by the replaced set. Only the cluster's summary, further down, said that uploads wait.

**Cause.** The page did not read `awaited_validation_set`.

**Fix.** That is now the first answer, in red.

**Test.** `test_a_validation_set_that_is_awaited_is_the_first_answer`.
