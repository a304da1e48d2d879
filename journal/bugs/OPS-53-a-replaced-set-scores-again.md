# OPS-53. After a restore, a replaced validation set scored new models

State: fixed at level 3.

**Found by.** An independent check of restores.

**How it showed.** Until its successor was given again, a set whose labels might be known scored new models, and later models inherited that.

**Cause.** The backup's set stayed the present one.

**What was tried.** While a set was awaited, predictions for any other were refused. An independent check of that found three worse faults, so it was taken back:

- REST-44: the exchange still names the old set, so agents predicted it, were refused, and replaced their scored uploads with unscored ones.
- REST-41: if the operator had returned to the old set after the last list, its scores were lost.
- REST-42: so were those of a deleted exchange that was brought back, whose list has no frozen scores.

Agents of this release now wait for the awaited set, so programs and earlier agents remain. A node could put off the scores of only their new models, with no change of the rules. That was weighed and not built:
once the set is back it refuses those predictions for good, so a site whose only score the restore had undone would upload unscored, as in REST-44.

**Test.** `TestASetThatTheListShowsToBeReplacedScoresNothing` was expected to fail.

## Closing

A restored cluster [starts closed](../closed-after-a-restore.md), so the replacement is repeated before any model is scored. `TestASetThatHadBeenReplacedScoresNoNewModel` shows it.
