# AUD-13. After a restore, commands succeeded with no log backup

State: fixed.

**How it showed.** An independent check noted that the guide itself admitted it. A revocation that the operator repeated before the job ran again would be undone by a second disaster.

**Cause.** A restore turned the waiting off, since it also ends the token that the job needs.

**Fix.** A node holds back its confirmation while the log backup is interrupted. The opening and a new token for a user with the role `backup` are exempt, so the guide's steps work as before. Confirming is no rule of the state, so this needs no level.

**Test.** `TestAfterARestoreOnlyTheJobsTokenAndTheOpeningSucceedWithoutTheLogBackup`

**Cost.** A script that changes a restored cluster must first start the job, or run `backup --unfollow`. A node that still runs 0.4 confirms as it did.
