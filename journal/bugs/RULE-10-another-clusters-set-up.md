# RULE-10. `node add` accepted another cluster's set-up directory

State: fixed.

**How it showed.** With the directory of a rehearsed restore, the command added the member, reported success, and wrote a file with which the node could never join.

**Cause.** It checked only that `authority.json` exists.

**Fix.** The status names the cluster. `node add` and `node replace` compare that with the directory's before they change anything.

**Cost.** The status has a new field, `cluster`.

**Test.** `TestANodeIsNotAddedFromAnotherClustersSetUpDirectory`.

An independent check read the fix and found nothing.
