# SITE-92. After a restore, a model that never learns stays new

State: fixed.

**How it showed.** Found by an independent tester of the clients. A file was first seen in generation 16, and was stale at 20. After a restore to generation 1, or in a new cluster, it was uploaded as 0 generations old in every generation.

**Cause.** A date that lay in the future was lowered to the present generation each time it was used, and was never stored.

**Fix.** At each contact, any date that is above the exchange's generation is put back for good, so that it keeps the age that it had at the last contact.
No date is below 1, so in a cluster that is younger than the bound a stale model counts once more, until it ages out. A date that the exchange has reached again by the next contact stays as it is.

**Cost.** One more number in the agent's record.

**Test.** `test_a_model_that_never_learns_ages_out_in_a_new_cluster_too`.

**Tried on the real system.** An independent tester saw three kinds of agent keep right dates through an update, a rotation and two restores.
