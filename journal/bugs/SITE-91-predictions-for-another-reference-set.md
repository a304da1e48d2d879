# SITE-91. A new cluster gets predictions for the old cluster's items

State: fixed.

**How it showed.** Found by an independent tester of the clients. A cluster was set up anew with the same names and other images. The sites' spools sent their old predictions, and the agents took their passes for finished. The labels were 0.963 where the model gave 0.039.

**Cause.** The spool treated another cluster like a restore, and did not know which reference set its predictions were for.

**Fix.** The spool notes the pin, from the credentials or from the cluster. When it is opened with another cluster's credentials, and those have another pin, it drops its predictions and answers their uploads with `too_old`. The agent then makes a new pass.
If only one of the two pins is known, that counts as another. The exception is credentials with no authority where the spool knows no pin, since those may be a mere new token.
If neither is known, the uploads are sent as before. Nor is a cluster noticed that is restored to before its pin and then pinned to other items.

**Cost.** A site that is enrolled in a new cluster before the pin, or whose spool has not been opened by this release before, predicts again even if the items are the same.

**Test.** `test_predictions_go_to_a_new_cluster_only_if_it_has_the_same_items`.
