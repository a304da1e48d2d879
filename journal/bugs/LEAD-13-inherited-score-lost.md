# LEAD-13. After a restore, a model that had inherited its score counted uncalibrated

State: ended at level 3.

**Found by.** An independent check that followed up earlier leads.

**How it showed.** The scored model was stale by the time of the restore. A later model's upload got a new receipt, and its shard's mean label went from 0.19 to 0.43.

**Cause.** The client did not offer the predictions of a stale model, and the cluster would have refused them.

**Fix.** The client offers them after a restore, if the model was within the bound of the one that inherits. The cluster takes them as one of the scores that it [gives back](REST-11-resent-uploads-take-another-calibration.md).

**Cost and limits.** The score then ages from the restore. Clients of earlier releases do not offer it, and the cluster cannot make up for that. The score came after the backup, so only the site has the predictions, and such a client sends none of a model that is below the status's `oldest_accepted`. To tell it a lower number would be a wrong answer to its programs. Its upload looks like that of a site which was never scored, and to hold it back would bring no score. The site's next model with validation predictions ends it.

**Test.** `test_an_inherited_score_returns_after_a_restore_though_its_model_is_stale`.
What remains with the client of release 0.2 is shown by `test_an_earlier_client_keeps_a_score_that_it_inherited_from_a_stale_model`, which was expected to fail.

## Closing

What remained needed a program of 0.1 or 0.2, or a cluster below level 2. [Neither is served any more](../old-programs.md), and `test/compat/outdated_test.go` shows that.
