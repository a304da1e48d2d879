# L-20. An override could not apply a list of revocations

State: fixed at level 2.

**Found by.** A reading of the known issues.

**How it showed.** After an override at a node that had missed a revocation and an erasure, the token worked and the uploads counted.

**Cause.** Only a restore took a list.

**Fix.** `node override --revocations` merges it in the command that begins the incarnation. A list that the node is already past is not used.

**Cost and limits.** The flag takes the cluster to level 2. The list may have 16 MiB without its spaces. With no list, nothing can know what the node has missed, and the dry run says so.

**Test.** `TestAnOverrideKeepsTheRevocationsOfAListInForce` and `TestAnOverrideWhoseLogIsPastTheListKeepsTheLaterActs`.
