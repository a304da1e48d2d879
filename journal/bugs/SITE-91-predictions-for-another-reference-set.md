# SITE-91. A new cluster gets predictions for the old cluster's items

State: partly fixed.

**How it showed.** Found by an independent tester of the clients. A cluster was set up anew with the same names and other images. The sites' spools sent their old predictions, and the agents took their passes for finished. The labels were 0.963 where the model gave 0.039.

**Cause.** The spool treated another cluster like a restore, and did not know which reference set its predictions were for.

**Fix.** The spool notes the pin, from the credentials or from the cluster. When it is opened with another cluster's credentials, and those have another pin, it drops its predictions and answers their uploads with `too_old`. The agent then makes a new pass.
An earlier release's spool has no pin, so it is taken from the cache of labels, if that still has it.

At first a pin that was not known counted as another. An independent tester showed that this discarded good uploads after `restore --new-authority`, so now both pins must be known.
If one is not, the uploads are sent as before, and the bug remains. That is so for a site that is enrolled before the new pin, and for one that never learnt the old pin. Nor is a cluster noticed that is restored to before its pin and then pinned to other items.

A second tester saw the restore hold for all five sites. But every opening of a spool with no pin then waited for the cache's lock, so the cache is now read without that lock. A third tester showed that to read it only when the cluster has changed can be too late (`test_a_site_opens_while_another_process_is_stuck_in_writing_its_cache`).

**Cost.** None.

**Test.** `test_predictions_go_to_a_new_cluster_only_if_it_has_the_same_items`. Two cases of `test_predictions_when_a_pin_is_not_known` are expected to fail.
