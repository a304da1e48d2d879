# SITE-96. An agent of 14aac4f5 can take its model for stale after a restore

State: ended at level 3.

**How it showed.** A model of generation 9 had its receipts, and the cluster was restored from a backup of generation 1. The agent connected before any site with a proof.
Once the exchange was back at generation 9, the agent took its model for one of generation 1, and for stale.

**Cause.** When that agent reads a generation that is below a model's date, it overwrites the date in its record. The present agent keeps the true date.

**Fix.** A list of revocations from level 2 has the generation, and the restored exchange begins there. With no such list, `GET X` gives the Python clients of 0.1 and 0.2 `unavailable` while the generation is unsettled, and their agents go on as if offline. [The design](../waiting-after-a-restore.md) says when that ends.

To refuse until the exchange has returned would shut those sites out if no generation had begun. To answer with the highest possible generation would give new models dates that have not been.

**Cost and limits.** Such an agent learns of no change for up to 11 minutes. One that comes after the wait, and before the only site with a proof, still loses its date: see [L-8](L-8-stale-upload-with-no-list.md). That makes a model older and never newer, and the agent says that it is stale.

**Test.** `test_an_agent_of_level_0_keeps_its_models_date_after_a_restore` runs the real agent of 14aac4f5.

## Closing

What remained needed a program of 0.1 or 0.2, or a cluster below level 2. [Neither is served any more](../old-programs.md), and `test/compat/outdated_test.go` shows that.
