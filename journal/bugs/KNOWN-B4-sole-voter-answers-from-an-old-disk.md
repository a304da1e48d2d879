# KNOWN-B4. A sole voter answered from a disk that was older than the cluster's growth

State: partly fixed.

**How it showed.** The survivor of an override was imaged, the others rejoined, all three stopped, and the image was put back and started first. It served alone, and gave one receipt id to two uploads. The founder of a cluster that grew from one node could do the same, if its file had never been replaced by one that names the others.

**Cause.** The roll call of a sole voter skipped the members that an override had written off. A founder knew of no other node to ask.

**Fix.** The roll call asks written-off members too. A member can answer with an empty disk, or with its ledger from before the override. The plan of an override and `status` tell the operator to remove the dead nodes.

**Cost.** After a reboot or power cut, the survivor of an override waits until the other nodes are started or it is overridden again, unless they have been removed or its marker is on a second device.

**Test.** `TestTheSurvivorOfAnOverrideDoesNotAnswerFromADiskFromBeforeTheOthersRejoined`. `TestTheSurvivorOfAnOverrideServesAgainAfterAReboot` had to change, because it demanded the unsafe behaviour. It now demands that the plan and `status` give the warning, removes the dead nodes, and then demands all that it did before. The planted bug that it used to catch is now the right behaviour, and the opposite is planted.
