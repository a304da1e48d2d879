# REC-4. The list of revocations was refused if an exchange was deleted meanwhile

State: fixed.

**Found by.** An independent check that recorded the cluster under load.

**How it showed.** `GET /v1/revocations` got a final `unknown_exchange`.

**Cause.** The node took the names at one instant, and looked each up later.

**Fix.** It goes by the exchanges' ids, which tombstones keep.

**Test.** `TestAListSurvivesADeletionAndAnAppendWhileItIsTaken`.
