# OPS-6. A change of nodes beside `admin rotate` destroys the only copy of the new token

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. `node remove` or `node add` overlapped `admin rotate`. Both succeeded, and `admin.json` had the old token, so the administrator was locked out.
The tester also pointed out that a rotation succeeded and changed nothing if `FILE.pending` held the present token, as after it has been copied by hand.

**Cause.** A change of nodes rewrote the whole file from what it had read at its start. A rotation took any token from the pending file.

**Fix.** Both commands lock the file, read it again, and change only their own part. A rotation, also a site's or a reader's, makes a new token if the pending one is the one to be ended.

**Cost.** None. On a file system without locks, the two can still cross within one write.

**Test.** `TestAChangeOfNodesKeepsATokenThatWasRotatedMeanwhile` and `TestARotationDoesNotTakeThePresentTokenFromAnEarlierAttempt`.
