# REST-34. `manifest pin` did not say that sites would wait

State: fixed at level 2.

**Found by.** An independent check of the fix of [L-56](L-56-earlier-clients-after-a-restore.md), which caused it.

**How it showed.** After an override with no list, the reference set grew. Sites of release 0.2 could not upload the new shards, and only `status` said why.

**Cause.** Only `exchange set` warned of unconfirmed appends.

**Fix.** `manifest pin` does too.

**Test.** `TestAPinThatAppendsAfterARestoreSaysThatSitesWait`.
