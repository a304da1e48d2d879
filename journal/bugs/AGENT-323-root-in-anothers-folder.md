# AGENT-323. An agent that had run in another account's folder no longer started

State: fixed.

**Found by** an independent check.

**How it showed.** After the upgrade, root was refused in a folder that had been moved with its owner's number.

**Cause.** AGENT-224's check asked who owns the folder.

**Fix.** It asks who owns the record, which the agent replaces as it works. The folder counts only if there is no record. The message also names `chown -R`.

**Test.** `test_the_account_that_has_run_the_agent_goes_on_in_anothers_folder`.

**Cost.** A folder that was moved and has not had a turn since still needs `chown -R`.
