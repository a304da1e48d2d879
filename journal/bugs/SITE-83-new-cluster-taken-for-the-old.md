# SITE-83. With the operator's own certificate, a client takes a new cluster for the old one

State: fixed at level 1.

**How it showed.** Found by an independent tester of the operator's tools. A cluster with `--public-cert` was set up anew, and the sites kept their spools. Every new model was refused as `future_generation`, and `receipts()` kept the old cluster's receipts.
A reader got the old cluster's labels as current, 0.953 where the new one had 0.047.

**Cause.** The client told clusters apart by the authority in the credentials. Those that leave trust to the system have none, so all such clusters were one, and each begins with history 0.

**Fix.** The spool and the cache go by the exchange's identity, which the credentials carry. A new token then changes nothing. [The design](../generations-after-a-restore.md) has the reasons.
An exchange from level 0 has no identity. If its credentials name no authority either, the client goes by their token, and a rotation costs what a restore does.

An updated agent used to lose its generation until its next contact, because its cache could not tell new credentials from an update. A new cluster now has an identity, so the migration keeps the cache of any that has none.

**Test.** `test_another_cluster_is_noticed_though_the_credentials_name_no_authority`, `test_a_new_token_with_no_authority_keeps_the_generation_and_the_labels_offline`
and `test_an_updated_site_with_no_authority_keeps_its_generation_until_it_can_ask`.
