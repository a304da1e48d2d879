# OPS-6. A change of nodes beside `admin rotate` destroys the only copy of the new token

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. `node remove` or `node add` overlapped `admin rotate`. Both succeeded, and `admin.json` had the old token, so the administrator was locked out.
The tester also pointed out that a rotation succeeded and changed nothing if `FILE.pending` held the present token, as after it has been copied by hand.

**Cause.** A change of nodes rewrote the whole file from what it had read at its start. A rotation took any token from the pending file.

**Fix.** Both commands lock the file, read it again, and change only their own part. A rotation, also a site's or a reader's, makes a new token if the pending one is the one to be ended.

An independent tester showed that a rotation which was held up could then write its token over a later one's, and that three rotations at once could always do so.
A rotation now holds the lock from before it makes its token, and does nothing if the file's token has changed since it began.

**Cost.** A rotation that is paused holds up other commands that rewrite the file. A further tester saw them wait without end, so they now give up after 10 s, and say why (`TestACommandSaysThatASuspendedOneHoldsTheCredentials`).
Those 10 s do not follow `--timeout`. A replacement that gives up writes no file, or its repeat would not know the old address (`TestAReplacementThatCannotLockTheCredentialsCanBeRepeated`). On a file system without locks, they can still cross.

**Test.** `TestAChangeOfNodesKeepsATokenThatWasRotatedMeanwhile`, `TestRotationsSideBySideLeaveATokenThatWorks` and `TestARotationDoesNotTakeThePresentTokenFromAnEarlierAttempt`.

**Tried on the real system.** An independent tester overlapped a rotation with 16 additions and removals, and the token and the nodes' files stayed right.
