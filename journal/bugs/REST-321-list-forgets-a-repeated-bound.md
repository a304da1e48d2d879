# REST-321. A restore with a list forgot a repeated lower bound

State: fixed.

**Found by** an independent check.

**How it showed.** A cluster was lost again before its generation had returned, and restored with a list. An upload that had been refused as stale got a receipt.

**Cause.** The list said how far the generation might return, but not under which staleness bound.

**Fix.** From level 4, a list that is saved while the cluster is closed or the generation unsettled has the lowest bound, and a restore takes it.

**Cost.** As in REC-202.

**Test.** `TestWhatALowerBoundMadeStaleStaysSoWhenItsLoweringAndRaisingAreRepeated`.
