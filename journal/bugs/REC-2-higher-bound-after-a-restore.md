# REC-2. Raising the bound just after a restore made stale uploads count

State: fixed at level 2.

**Found by.** An independent check that recorded the cluster under load.

**How it showed.** An upload of generation 5 was refused as stale in generation 12. After a restore to generation 1 the operator raised the bound, and the upload got a receipt.

**Cause.** The undone generations were skipped under the new bound. A change of the bound could also lower `StaleBelow`.

**Fix.** `Resumed` keeps the bound, and a return raises `StaleBelow` by it. `StaleBelow` never falls.

**Cost and limits.** With no list, nothing says whether the lost cluster had raised its bound too. The backup's then decides what is stale.

**Test.** `TestStaleStaysStaleIfTheBoundChangesBeforeTheRecall`.
