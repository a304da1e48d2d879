# L-9. Exchanges and models from level 0 are not tied to their cluster, items or ban

State: fixed, but for a limit: two exchanges of release 0.1 cannot be told apart by a client that names no authority.

**Found by** a reading of the journal.

**How it showed.** At level 0 the ledger counts predictions of other items, and an undeclared fixed model under the ban. An exchange from level 0 counts the models of another such cluster even after the upgrade.

**Cause.** Commands of level 0 cannot say what an upload was made for, and an exchange from that level never gets an identity.

**Why it stays.** At level 0, nodes of release 0.1 take uploads and apply the same log, and they ignore what an upload was made for. A refusal by the newer nodes alone could not be final, since a retry at an older one would count. Finalizing the upgrade ends this part.

An identity can be given only at the upgrade, and a restore from an earlier backup must come to the same one. The only secret that both have is the administrator's token, which may be replaced in between. The restored exchange would then finally refuse all of its own sites' work. A model from before the upgrade names no identity in any case, so it looks the same in either cluster. Neither way was built.

**Why no fix is possible.** An upload of a model from level 0, or of any client of release 0.1, names neither its cluster nor its items. The right one and the wrong one can be the same bytes, under the same token.
So a rule either counts both or refuses both. To refuse uploads that name nothing, as an audit proposed, would shut out every program that follows the guide of 0.1, and every plain HTTP client.
To do so only under the ban on fixed models would still refuse those clients' learning models. As a setting that is off by default, it would fix nothing.

**Test.** `TestAnExchangeFromLevel0RefusesWhatNamesSomethingElse` has the rules' part, and `test_predictions_do_not_go_to_a_new_cluster` the spool's.

## The spool's part

Where an exchange has no identity, the spool now stamps each new model with the cluster's authority. With another cluster's credentials its uploads get `wrong_exchange`, as they do after a restore with `--new-authority`. `test_predictions_do_not_go_to_a_new_cluster` shows it.
Credentials that leave trust to the system name no authority. Only their token differs between clusters, and a replaced token must not cost the waiting uploads.
Their models were at first not stamped at all. So they counted even in an exchange that had been created anew, which was the remedy that the known issues gave. They are now stamped as made for an exchange with no identity, and every exchange that a later release has created refuses them.

## The limit

Nothing is served below level 2, which ends the part about items and the ban. What is left needs two exchanges of one name that were both created by release 0.1, and credentials with no authority or a client of your own.
A site that is given a new token for its cluster, and one that is given the other cluster's file, then see the same: no identity, no authority, and another token. The address may stay or change in both cases. The uploads are the same bytes too.
The mark of the exchange's key could not serve as an identity. It is drawn at the upgrade, so a restore from an earlier backup can come to another, and the site would then throw away sound work. Both tests assert the limit.
