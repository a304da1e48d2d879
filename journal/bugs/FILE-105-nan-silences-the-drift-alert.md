# FILE-105. A NaN silenced the alert for drift

State: fixed.

**Found by** an independent check.

**How it showed.** The AUROC fell from 0.85 to 0.70, and for an hour of each day no scored site was live. `LogitxConsensusIsDrifting` never fired.

**Cause.** The nodes gave NaN for an AUROC that could not be had, and one NaN makes NaN of `avg_over_time`.

**Fix.** The four AUROC metrics are left out while there is no figure. The alert also drops the NaN samples of earlier releases, which Prometheus keeps.
Every other metric is a count, a duration or a flag. The only other alert that can meet a NaN is the one for slow receipts, when there are no receipts, and it is then right to be silent.

**Tests.** `TestAFigureThatCannotBeHadIsLeftOutOfTheMetrics`, and `deploy/alerts_drift_test.yaml` in `make check-alerts`.
