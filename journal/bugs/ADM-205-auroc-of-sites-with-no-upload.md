# ADM-205. The AUROC counted sites that had no upload

State: fixed.

**Found by** an independent check.

**How it showed.** Three good hospitals were only scored, and one weak clinic uploaded. The report gave 0.94 for labels that had 0.65.

**Cause.** Every active site with a score took part in the consensus that was measured.

**Fix.** Only sites with a live upload do. The report also counts the live sites that the figure leaves out, and says what share of the shards the measured ones have uploaded. The figure is measured again when a site's pool or calibration changes.

**Cost.** There is no figure before the first upload. A site that has uploaded a single shard still counts in full, which the share shows.

**Test.** `TestASiteWithNoUploadHasNoPartInTheAUROC`, and `TestTheReportHoldsForThePublishedLabelsThroughRandomChanges`.
