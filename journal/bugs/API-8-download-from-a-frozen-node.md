# API-8. A backup or an export fails if its node freezes before the answer begins

State: fixed.

**How it showed.** Found by an independent tester of the clients. One node of three was paused at a random moment, and 7 of 114 exports and backups ended with "context canceled", without trying another.

**Cause.** The command waited its whole time-out for the answer to begin. Only an answer that had begun renewed that time.

**Fix.** Silence before the answer counts as a break in it, so the command starts afresh at a node that serves, up to five times.

**Cost.** The frozen node still costs one time-out.

**Test.** `TestADownloadGoesOnAtAnotherNodeIfItsAnswerNeverBegins`.

**Tried on the real system.** An independent tester paused a node at random, and all 48 exports and backups succeeded and were verified.
