# REST-56. A restore masked the alert for lost uploads

State: fixed.

**Found by.** A reading of the alerts.

**How it showed.** In a test of the rules, a restore put the count of losses back from 5 to 0. Three new losses raised no alert.

**Cause.** The alert compared the count with its highest value of the day before.

**Fix.** It also fires if the ready nodes' count is above its lowest value of the last day. A node that still catches up is not ready, so its recount raises nothing.

**Test.** A case in `deploy/alerts_test.yaml`, which `make check-alerts` runs.
