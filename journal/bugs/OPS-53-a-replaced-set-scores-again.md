# OPS-53. After a restore, a replaced validation set scored new models

State: open.

**Found by.** An independent check of restores.

**How it showed.** Until its successor was given again, a set whose labels might be known scored new models, and later models inherited that.

**Cause.** The backup's set stayed the present one.

**What was tried.** While a set was awaited, predictions for any other were refused. An independent check of that found three worse faults, so it was taken back:

- REST-44: the exchange still names the old set, so agents predicted it, were refused, and replaced their scored uploads with unscored ones.
- REST-41: if the operator had returned to the old set after the last list, its scores were lost.
- REST-42: so were those of a deleted exchange that was brought back, whose list has no frozen scores.

A next attempt must have agents wait for the awaited set, and still score the models from before the restore.

**Test.** `TestASetThatTheListShowsToBeReplacedScoresNothing` is expected to fail.
