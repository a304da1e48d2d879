# REC-6. A second restore deleted the users who had no new token yet

State: fixed at level 2.

**Found by.** An independent check that recorded the cluster under load.

**How it showed.** After a restore, a backup and another restore, `user rotate` said that there was no such user.

**Cause.** A restore marked the users that it kept as revoked, and dropped those who were revoked.

**Fix.** Such a user has the state `needs_token`, which `user revoke` ends.

**Test.** `TestUsersOutlastASecondRestoreUnlessTheyAreRevoked`.
