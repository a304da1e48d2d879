# OPS-55. A list that was saved while a set was awaited lacked frozen scores

State: fixed at level 3.

**Found by.** An independent check of restores.

**How it showed.** After a second restore, from an older backup, all uploads returned with no weight or calibration.

**Cause.** The first restore kept the backup's scores, which were not yet frozen, and a list has only frozen ones.

**Fix.** While a set is awaited, the list's frozen scores take the place of the backup's.

**Limit.** A score that is made again on the old set meanwhile ([OPS-53](OPS-53-a-replaced-set-scores-again.md)) is not frozen.

**Test.** `TestFrozenScoresOutlastAListThatIsSavedWhileTheirSetIsAwaited`.

## Closing

Its remainder needed a score on the replaced set, which ended with [OPS-53](OPS-53-a-replaced-set-scores-again.md).
