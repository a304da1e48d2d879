# REST-36. A second restore refused an earlier client's work from after its admission

State: ended at level 3.

**Found by.** An independent check of the fix of [REST-14](REST-14-erased-uploads-return-at-a-later-undo.md), which caused it.

**How it showed.** In a restored cluster, a site of release 0.2 was withdrawn and admitted. A backup was taken, and its new model got receipts. After a restore of that backup they got `superseded`.

**Cause.** The restore undid the note of its first new revision, and no note meant that every model was old.

**Fix.** That part of the earlier fix is undone: a withdrawal from an earlier incarnation reaches such a client's models only if its note is there.

**Cost.** If the site had stayed away through both restores, it sends its erased or muted uploads again, and they count. The backup and the requests are the same in both cases. To repeat the withdrawal after each restore prevents that.

**Test.** `TestAWithdrawalInTheBackupEndsNoLaterModelOfAnEarlierClient`. `TestAMuteReachesAnEarlierClientThatStaysAwayThroughTwoRestores` shows the cost, and was expected to fail.

## Closing

What remained needed a program of 0.1 or 0.2, or a cluster below level 2. [Neither is served any more](../old-programs.md), and `test/compat/outdated_test.go` shows that.
