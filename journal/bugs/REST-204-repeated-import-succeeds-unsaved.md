# REST-204. A repeated `site import` succeeded without the log backup

State: fixed.

**How it showed.** In an independent check the first run exited with 1 while the job was down, and the second with 0. A restore undid the import. A repeated `manifest pin` did the same (OPS-301).

**Cause.** A command waited only for acts that it had sent, and the repeat had nothing to send. `upgrade finalize` never waited.

**Fix.** Every command ends in `Unsaved.Await`. If no node has accepted an act of its own, it waits for all acts so far. Only the commands in `savesNothing` are exempt, so a new command waits by default.

**Test.** `TestACommandThatFindsItsWorkDoneStillWaitsForTheLogBackup`

**Cost.** One more request for such a command.
