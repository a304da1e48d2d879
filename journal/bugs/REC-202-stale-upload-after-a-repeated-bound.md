# REC-202. A stale upload counted after a restore, though every act was repeated

State: fixed.

**Found by** an independent check.

**How it showed.** The staleness bound had been lowered and raised again after the backup. Both commands were repeated, and an upload that had been refused as stale got a receipt.

**Cause.** The repeats took effect in the backup's generation. The undone generations were then given the backup's bound or the present one, and never the lower one between them.

**Fix.** From level 4 they get the lowest bound that was set while the cluster was closed or the generation unsettled. A second restore in that time keeps it.

**Cost.** Nothing says in which generation the bound was low, so it is taken to be the last. Sites may need new models that they would not have needed, as in OPS-50. A replayed log backup has no such doubt.

**Test.** `TestWhatALowerBoundMadeStaleStaysSoWhenItsLoweringAndRaisingAreRepeated`.
