# OPS-14. With zones, no critical alert said that the cluster was not serving

State: fixed.

**How it showed.** In an independent check of the operator's tools, two zones lost the nodes that have no vote. Half of the shards took no upload, and a real Prometheus raised only a warning.

**Cause.** `LogitxNotServing` asked whether any node was ready.

**Fix.** It also fires when no node sees the cluster as serving.

**Test.** A case in `deploy/alerts_test.yaml`, which `make check-alerts` runs.
