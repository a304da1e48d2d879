# KNOWN-A20. One upload that no node can read stops every shard

State: fixed.

**How it showed.** An upload was unreadable on one node and absent from the others, which then rebooted. With all three running, no shard had a receipt in 75 s.

**Cause.** A rebooted node became sound only with every payload that the ledger needs. An unreadable copy is rightly never declared lost, so nothing ended that wait.

**Fix.** When every member has answered an inquiry, and each lacks a payload or cannot read it, the asker notes it as out of reach. A node now keeps two indexes.
The fence goes by the one that leaves such payloads out, and so does a promotion in a cluster without zones. Removals, replacements and moves within a zone go by the old one, since they give up a copy.
The payload stays missing, is still fetched, and still counts against the cluster in `status`. It is not declared lost, because a disk's error may pass.
While a member is silent, the wait remains, since that member may have a good copy.

**Cost.** The nodes' reports to each other have a new field, `WithinReach`.

**Test.** `TestOneUploadThatNoNodeCanReadDoesNotStopEveryShardAfterReboots`, with and without zones, and `TestAWipedNodeGetsItsVoteBesideAnUploadThatNoNodeCanRead`.
An old test, `TestStatusNamesTheUnreadableFileThatKeepsRebootedNodesOutOfSync`, waited for `status` to say that the two nodes were catching up, which is the hang itself.
It is now `TestStatusNamesTheUnreadableFileThatHasTheLastCopyOfAnUpload`, and waits for it to say that they lack the upload. Its other checks are unchanged.

**An independent attack** read every use of the two indexes, and found no copy that is given up on the new one.
