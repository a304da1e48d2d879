# SITE-83. With the operator's own certificate, a client takes a new cluster for the old one

State: partly fixed.

**How it showed.** Found by an independent tester of the operator's tools. A cluster with `--public-cert` was set up anew, and the sites kept their spools. Every new model was refused as `future_generation`, and `receipts()` kept the old cluster's receipts.
A reader got the old cluster's labels as current, 0.953 where the new one had 0.047.

**Cause.** The client told clusters apart by the authority in the credentials. Those that leave trust to the system have none, so all such clusters were one, and each begins with history 0.

**Fix.** Where the credentials name no authority, the client goes by their token, which every new cluster gives out afresh. A new field for the cluster's id would have missed the files that have been written already.
The list of removed machines still goes by the authority, so a new token does not discard it.
An independent tester found that a client which was updated, and first opened offline, fell back to the generation of its enrolment, so that its work was stale. With unchanged credentials the spool now keeps what it knew until the cluster next answers.

**Cost.** With such credentials, a rotated token is treated like a restore: the client looks up its receipts, offers its model for a score again, and fetches all of its labels. So it does once when it is updated. Until it connects it then has no labels, and an agent goes by the generation of its enrolment: what it spools meanwhile is refused as `stale`, and is spooled again at the first contact.
Two such readers must not share one folder for their caches.

**Test.** `test_another_cluster_is_noticed_though_the_credentials_name_no_authority`. `test_a_new_token_with_no_authority_counts_nothing_twice` has the rotation, and `test_an_updated_client_with_no_authority_keeps_its_generation_until_it_can_ask` the update.
`test_an_updated_agent_with_no_authority_keeps_its_generation_until_it_can_ask` is expected to fail. An independent tester found that case: the agent takes its generation from the cache, which the update empties, and not from the spool.
Keeping the cache's description through the update was tried, and taken back. The cache does not know whether the credentials have changed too, and an independent tester showed that an agent then dated a model with the old cluster's generation.
That made a stale model count, whereas this bug mends itself at the first contact.

**Tried on the real system.** An independent tester saw the upgrade give the new generation, labels and receipts, and a rotated token count nothing twice. An updated client that was first opened offline lost its generation, which was then mended. A second tester saw the library keep it, but not the agent.
