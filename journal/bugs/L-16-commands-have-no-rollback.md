# L-16. A training command's model cannot be rolled back

State: open.

**Found by** a reading of the journal and the known issues.

**How it showed.** `rollback` refuses. With a site's credentials the command also has no hold.

**Cause.** The command writes its own files, of which the agent may know only some. A site's model must also be trained to stay fresh.

**Fix.** None was built. To put back only the known files would mix two models.

**Test.** `test_a_commands_model_can_be_rolled_back`, which is expected to fail.
