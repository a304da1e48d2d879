# REST-9. An exchange that was brought back lacked its later settings

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** Its fingerprint was taken out of `deleted`. It had the backup's classes, shards and bound, and allowed fixed models again.

**Cause.** A tombstone did not keep them.

**Fix.** A tombstone keeps the records that a list carries.

**Cost and limits.** An exchange that was deleted at level 1 has lost them.

**Test.** `TestAnExchangeThatIsBroughtBackHasItsLastSettings`.
