# OPS-53. After a restore, a replaced validation set scored new models

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** Until its successor was given again, a set whose labels might be known scored new models, and later models inherited that.

**Cause.** The backup's set stayed the present one.

**Fix.** While a set is awaited, predictions for any other are refused. The list has the frozen scores, so nobody needs the old set.

**Test.** `TestASetThatTheListShowsToBeReplacedScoresNothing`.
