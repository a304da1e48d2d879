# STORE-10. A node can keep an earlier version's sums with a peer's labels, and then serve wrong labels

State: fixed.

**How it showed.** An independent check made a node fall behind with its copies during one read. After it had caught up, each later version of that shard had wrong labels at that node.

**Cause.** A read asked twice whether a peer should blend: once to drop its sums, and once to send the list. If the answer changed in between, or the store turned cold, it stored the peer's labels with the previous version's sums. Later reads added only later changes to those.

**Fix.** The new version begins with no sums, and gets them only from the branch that has its labels from them. The sums for given lists were never at risk, since they compare each list with their own.

**Test.** `TestSumsThatAPeersAnswerHasPassedAreNotFollowed`, which also catches the planted bug.
