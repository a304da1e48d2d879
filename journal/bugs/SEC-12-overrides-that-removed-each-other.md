# SEC-12. Two overrides that have each removed the other both serve

State: partly fixed, and the rest is a limit. No fix is possible for the rest.

**How it showed.** An independent check found it by reading. The operator overrides at one node and removes the rest, and later does the same at another node while the first is down. Once both run, both answer.

**Cause.** Neither has the other among its members, so neither ever calls the other. And if one did, the other would ignore it, since a removed machine must not be able to stop a cluster (SEC-5).

**The nodes cannot decide this by themselves.** Take node A, which has removed B, and B, which has removed A. If a thief holds B's disk and file, the thief can make B send exactly what it would send
had the operator overridden there, with any clock. So A, which must not stop for the thief, cannot stop for the operator's B either. The same holds with the two names swapped. So both go on,
unless one can show something that no removed machine has ever had. The administrator's token will not do, since the sides may know different ones and each side's operator has shown it to a node. That leaves the authority's key, which is on no node.

**Fix.** After an override, `node remove` and `node replace` sign the voters' certificates again, with a succession that lies above every retirement from before the override and below every later one. They keep their keys.
The leader of an override goes on sending its membership to the machines that were removed or replaced, on a connection from which it believes nothing. The earlier side takes the new certificate for that of a machine
which was added again, hears of the later override, and stops serving with its ledger kept. The later side still refuses the earlier one's certificate.

**Cost.** The peer port has a new service, and the answer to a change of nodes has a new field, `survivors`. The leader of a cluster that has been overridden keeps dialling each such machine.
The membership has two new fields, `Second` and `Gone`.

**Test.** `TestOfTwoOverridesThatHaveRemovedEachOtherOnlyOneServes`, which now waits for the earlier side to hear of the later one, and demands that it is the later one that serves.
`TestARemovedMachinesOwnOverrideAndRemovalsStopNobody` holds the fix to SEC-5.

**An independent attack** broke the first fix in three ways, which are mended. The worst had reopened SEC-5: if the survivor was lost before the others heard of its override, their `node remove` wrote a number far below its new certificate's, and ended nothing.
A retirement is now numbered by the second at which the operator asks, by the clock of the node that is asked, so the operator's later decision wins (`TestRemovingTheLostSurvivorOfAnOverrideEndsItsFile`).
The side that had been stopped advised another override, and accepted one (`TestTheEarlierOfTwoOverridesThatHaveRemovedEachOtherCannotOverrideBesideTheLater`). And `node replace` was not covered (`TestOfTwoOverridesThatHaveReplacedEachOtherOnlyOneServes`).
A second attack found that the notices upset a successor to which the old address had come to lead, so they now count only in an earlier history (`TestANoticeForARemovedMachineIsNotTakenForAMembersReport`).
It also found that a wrong clock could leave a file valid. So `node remove` and `node replace` now send the succession in the node's file, as the new parameter `succession`, and the retirement passes that (`TestARemovalAfterAnOverrideEndsAFileThatWasWrittenUnderAClockThatWasAhead`).
That was held to be all that can be done, but the authority has signed every certificate. So `authority.json` now notes the highest succession of each name, which serves when the node's file is gone (`TestARemovalEndsAFileOfWhichOnlyTheAuthorityKnows`).
A removal with neither at hand still relied on the clock. At level 1 every change of nodes [needs the authority](../changes-of-nodes-need-the-authority.md), whose serial has taken the clock's place in all of this file
(`TestARemovalWithoutTheFileEndsOneThatWasWrittenUnderAClockThatWasAhead`).

## The moments after the earlier side starts

**How it showed.** An independent check started the earlier side 2 s after the later side's files were copied out. It served for 4 s, and gave receipts that were lost.

**Cause.** The earlier side served at once, and waited to be told. The later side looked at its file only every 5 s, and called only every 2 s.

**Fix.** A node that starts does not stand for election until it has asked each machine that is no member, and whose address it has, which history that has. The membership now keeps the address of every machine that was removed or replaced.
The machine that is asked reads its file before it answers. It has shown its certificate by then, so it is asked twice. The node also waits for a second, in which a leader that it has never heard of can call. That leader reads its file before each call.
This holds in a cluster that has never been overridden too, since a machine that it has removed may have been.

**Cost.** In a cluster from which a machine has been removed or replaced, a node stands for election 1 s after its start at the earliest. That is 2 s if an old address drops packets or is silent.
The node follows and votes meanwhile, and the wait ends once it hears a leader that serves. So only a cluster that has no leader, and needs this very node for one, waits. Every node of an overridden cluster calls the old addresses every 2 s. The peer port has one more service.

**Test.** `TestTheEarlierOfTwoOverridesThatHaveRemovedEachOtherDoesNotServeAtItsStart` and `TestANodeHearsAtItsStartOfTheOverrideOfAMachineThatWasReplaced`. The node listens where no notice reaches it, so that neither depends on timing.
`TestANodeStandsForElectionOnlyOnceItHasAskedTheOutsiders` has the wait itself. At commit 90e313a the drill `enemies` held in 4 runs of 4 with zones and in 3 of 3 without, which were the numbers fixed beforehand. After the mends below it held in two more with zones and one without, at 6924b46.

**An independent attack** found that the first fix waited 10 s for an address that took the call and was silent, even on a node that was following a leader. A rolling restart and a failure then stopped receipts for 10 s.
That is mended (`TestASilentAddressOfARemovedMachineDelaysNoElection`). The price is that a rival which takes over 2 s to answer counts as switched off.
It also found that `authority.json` was replaced by a copy if it was a link, which is mended too.

## The earlier side removes the later one's survivor afterwards

This was held to have no fix, since each side has been told last to distrust the other. But the authority has seen both removals, and knows their order.

**Fix.** A removal that ends the certificate of a later override's survivor gives the voters certificates that are numbered by the second of that removal. The later side accepts those.
Its survivor learns from the answer to its question that it is shut out, and stops for good, with its ledger kept. So the operator's last decision wins here too.
If the later side has meanwhile added a node that the earlier one has not removed, that node can stop the earlier side as well, and the operator must choose again.

**Test.** `TestOfTwoOverridesOnlyOneServesIfTheEarlierRemovesTheLaterOnesSurvivorAfterwards`. The attack showed that both served for 2 s if they started together, so the test now starts them so, and the earlier side need not be serving yet.

## What remains

For as long as the survivor's file is not copied out, both still serve, and by the argument above they must. The command says so.
Without `authority.json` the later override is refused (`TestOfTwoOverridesThatHaveRemovedEachOtherWithoutTheAuthorityOnlyOneServes`).
Both also serve while they cannot reach each other, since a machine that cannot be reached may be dead. An earlier side that is running when the way clears, or when the file is copied out, is called within a few seconds.
Likewise a survivor that is running when the side which has removed it afterwards starts hears of that only at its next question, within about 2 s.

**Receipts are lost in that time.** In five runs an earlier side under a steady load gave 10 to 34 receipts after the file had been copied out, the last of them 0.2 to 0.7 s after it.
They share the fate of all that it gave before: the later history does not have them, the stopped node keeps them for `logitx node salvage`, and an upload that is sent again gets a new receipt.

**No fix is possible.** Take two runs that are alike until a site's upload reaches the side that is to lose. In one the removed machine is dead for good. In the other it is the certified rival, and its word is still on the way.
The node has the same disk and has been sent the same bytes in both. In the first it is a majority, and the fourth promise says that it gives a receipt within 3 s. So it does in the second, unless the word is sure to come sooner, which no network can promise.
Asking the removed machines before every receipt would only move the limit, and would make every receipt wait for a dead machine. Calling more often would shorten the time, but not save the receipts from before it.
Only the operator can prevent this, by stopping the old side before an override, as the plan says.
`TestARunningSideGivesNoReceiptOnceItsRivalHasBeenCertified` shows the loss, and is expected to fail. It also demands that `node salvage` lists the receipt.
