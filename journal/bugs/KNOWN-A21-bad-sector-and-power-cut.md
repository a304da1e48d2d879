# KNOWN-A21. One bad sector and a power cut stop a cluster with two good disks

State: fixed.

**How it showed.** A needed sector of one node's log was unreadable, and all nodes lost power. That node exited after 30 s, and the others waited for its answer to the roll call.
Nothing but an operator ended the wait. A bad sector in its saved state, or in a file of payloads that was open, had the same effect.

**Cause.** A node never takes an unreadable file for a damaged one, since the error may pass, and so it did not start.

**Fix.** After those 30 s the node asks its peers whether a majority of the voters is running without it, on disks that are not known to be lost. If so, it opens its stores once more, and does without what it cannot read.
A log with a few bad sectors, or a state, is set aside, and the node answers the roll call as a lost disk. A file of payloads is kept and tried again, and meanwhile the node says of no payload that it lacks it.
That file is set aside once the node has all that it needs without it.
The question keeps an error that strikes several nodes at once, and then passes, from costing a majority its logs. A sole voter has nobody to ask, and gives nothing up.
A disk that fails as a whole still needs the operator, as a node that does not come back after a power cut does. Its state may have been set aside by then, and is fetched again if the disk recovers.

**Cost.** The cluster still waits for 30 s. There is a new service between peers, `ledger/spare/2`.

**Test.** `TestTwoGoodDisksResumeAfterAPowerCutBesideABadSectorInTheThirdNodesLog`, `TestTwoGoodDisksResumeAfterAPowerCutBesideABadSectorInTheThirdNodesOtherStores`,
`TestANodeCanBeSparedOnlyWhileAMajorityOfTheOthersHasItsDisks` and the two below.

**An independent attack** broke the first fix, which read bad sectors as zeros. An intact last copy of an upload was then declared lost and its file reclaimed
(`TestARestartDoesNotGiveUpTheLastCopyOfAnUploadThatCannotBeReadJustNow`), and a log whose end was unreadable passed for one with a torn write
(`TestARescuedLogThatHasForgottenSyncedEntriesIsLost`). That fix was replaced by the one above, in which a second attack found no way to lose a receipt.
A later reading found that the nodes which an override had left behind could answer the question, which is LEDGER-13.
