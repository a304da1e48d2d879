# KNOWN-B4. A sole voter answered from a disk that was older than the cluster's growth

State: partly fixed, and the rest is a limit. That is for an image of the whole file system.

**How it showed.** The survivor of an override was imaged, the others rejoined, all three stopped, and the image was put back and started first. It served alone, and gave one receipt id to two uploads. The founder of a cluster that grew from one node could do the same, if its file had never been replaced by one that names the others.

**Cause.** The roll call of a sole voter skipped the members that an override had written off. A founder knew of no other node to ask.

**Fix.** The roll call asks written-off members too. A member can answer with an empty disk, or with its ledger from before the override. The plan of an override and `status` tell the operator to remove the dead nodes. A sole voter gives no second vote until its own file names the newcomer, and it reads that file again while it waits. It also refuses to add a name that has been removed, since an old disk would not ask that name.

A sole voter whose files are copies, and that has nobody to ask, waits for an operator. [The anchor](../restored-disks.md) tells it so.

One case cannot be fixed on the node. If the founder gets back an image of its disk, and its file, from before it grew, has no marker, and hears nobody, then all that it can see is the same as after a power cut in a cluster of one, where it must serve. A marker on a second device exposes that disk.

A later reading looked for a fix in the clients, and left it. The founder's new certificate could end its old one, so that sites which had seen it would refuse the old file.
But that would protect only those sites. And a founder that got its old file back beside running peers would then rejoin and count as sound while sites refused it, so `status` would promise a failure that the cluster could not survive.

**Cost.** After a reboot or power cut, the survivor of an override waits until the other nodes are started or it is overridden again, unless they have been removed or its marker is on a second device. A cluster of one grows only once the founder's file has been copied out again. The status of a node has a new field.

**Test.** `TestAFounderGivesNoSecondVoteUntilItsFileNamesTheNewcomer` and `TestTheSurvivorOfAnOverrideDoesNotAnswerFromADiskFromBeforeTheOthersRejoined`. `TestTheSurvivorOfAnOverrideServesAgainAfterAReboot` had to change, because it demanded the unsafe behaviour. It now demands that the plan and `status` give the warning, removes the dead nodes, and then demands all that it did before. The planted bug that it used to catch is now the right behaviour, and the opposite is planted.

The lab's `AddNode` now names the new node in the others' files, as `logitx node add` does. `TestAWipedNodeWhoseFileNamesNoOtherMemberRejoins` therefore puts the founder's first file back before the wipe, and demands what it did before.

**Independent check.** It found that with zones the dead nodes cannot be removed at once. The plan and the guide now say to start a node of another zone.

**What remains** is shown by `TestAFounderDoesNotServeFromAnImageOfItsMachineFromBeforeItGrew`, which is expected to fail. `TestAFounderDoesNotServeFromTheDiskAndFileThatItHadBeforeItGrew`, which copies files, passes.

The ledger's test harnesses now tell every running node's file of a new node. That is a little kinder than the product, in which only a sole voter reads its file again.
