# KNOWN-B6. A fork was overwritten unseen

State: fixed.

**How it showed.** In the simulation, after a disk had been restored together with its rollback marker, the node with the other fork rejoined unnoticed in two cases: if there had been 300 elections since, and if the fork was only its last receipt.

**Cause.** An ancestry remembers 256 terms, and an older log was taken for a prefix. And the commit index reached a disk only with the next write, so a node that died just after a receipt looked like any leader that dies with uncommitted entries.

**Fix.** A log that is too old to be compared counts as different. A node applies an entry only once a majority of the voters has synced a commit index that covers it (`replica/settle.go`). A sync at the answering node alone would not do, since that may be the very node that forgets, and it would make one slow disk set the pace.

**Cost.** In a cluster with several voters, each command takes a second sync of the log and one more round trip between nodes. At a twentieth of the headline load, on six cores with a fast disk, the p99 of receipts was 29 and 28 ms before, and 38 and 28 ms after, and the nodes wrote 6% more. The highest rate has not been measured again. On busy disks the longest wait for a receipt goes from three syncs to five. A read waits for that second sync too, if a command has just been committed. Every message between nodes is 16 bytes longer, and older releases do not understand it. An honest node that has been away for more than 256 changes of leader stops, and the operator must set its ledger aside. That begins a new history, and takes an override if the node is needed for a majority. [LEDGER-18](LEDGER-18-away-for-many-elections.md) has since removed that limit.

**Test.** `TestAForkIsFoundHoweverOftenTheLeaderHasChangedSince`, `TestAForkIsFoundEvenIfItIsOnlyTheLastReceiptOfANode` and `TestAForkIsFoundEvenIfItIsOnlyTheLastReceiptOfTheNodeThatForgets`. `TestSlowDiskSetsNoPaceAndLosesTheLead` passes unchanged. `TestAnAncestryTellsForksFromPrefixes` demanded that every prefix be accepted. It now demands that of each prefix within the ancestry, and the opposite of each older one.

**Independent check.** It found that with syncs of over 1.5 s a leader took the wait for its majority for its own lag, and refused. A node now measures its lag against what is settled (`TestAMajorityWithVerySlowDisksKeepsAnswering`). A snapshot is also no longer taken for settled, since a restarted leader may have replayed entries that are not.

It also found that the tests of forks passed with the wait taken out, because the simulation's syncs were quicker than its looks. `TestNoReceiptIsGivenBeforeAMajorityHasSavedItsCommit` has slower disks, and that mistake is now among the planted bugs.
