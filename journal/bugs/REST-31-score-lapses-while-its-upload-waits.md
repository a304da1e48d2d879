# REST-31. An inherited score lapsed while its upload waited for the generation

State: a limit, with no log backup.

**Found by.** An independent check of the fix of [L-8](L-8-stale-upload-with-no-list.md), which caused it.

**How it showed.** A clinic connected before the hospital. Its upload came back uncalibrated, and a label of 0.08 became 0.88.

**Cause.** The client offered the score while it still held. The generation then returned, and nothing renewed it.

**Fix.** An upload whose receipt was undone renews a lapsed score, if that had not lapsed in its model's generation. Only to lend it the score was built first, and gave four times the weight, since a lapsed score is no judge. To make the score wait too would have missed a return after the wait.

**Cost.** An upload that had first been sent only after the lapse now returns with the score, which then ages from the restore.

**Test.** `TestAnUndoneUploadKeepsAScoreThatLapsesAsTheGenerationReturns`.
`TestAnUploadThatCameAfterItsScoreHadLapsedReturnsWithoutIt` showed the cost, and was expected to fail.

## Closing

A replayed log backup has the missing fact. Without one this is a limit: a restore undoes what came after the end of what it is given. `TestAnUndoneUploadGetsTheScoreThatItMayHaveHad` asserts it.
