# AGENT-12. A `rollback` that fails freezes the bad model

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** After a rollback had failed on a full disk, `status` said that it had happened, and the bad model stayed.

**Cause.** The hold was an empty marker, written first.

**Fix.** The hold names a digest, and is written once the new file lacks only its name. It is void while the earlier model is still in use.

**Test.** `test_a_rollback_that_fails_holds_nothing`.
