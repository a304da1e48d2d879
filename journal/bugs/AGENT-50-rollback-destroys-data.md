# AGENT-50. A rollback destroys the site's training data

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** A script named `cases.npz`. A rollback put back 300 cases in place of 500.

**Cause.** The fix of L-16 put back every file that a function names.

**Fix.** A file that the settings do not list goes back only if a training has written it. What it held then stays beside it, and `rollback` says so.

**Test.** `test_a_rollback_leaves_the_sites_data_alone_and_follows_links`.
