# SEC-12. Two overrides that have each removed the other both serve

State: partly fixed. No fix is possible for the rest.

**How it showed.** An independent check found it by reading. The operator overrides at one node and removes the rest, and later does the same at another node while the first is down. Once both run, both answer.

**Cause.** Neither has the other among its members, so neither ever calls the other. And if one did, the other would ignore it, since a removed machine must not be able to stop a cluster (SEC-5).

**The nodes cannot decide this by themselves.** Take node A, which has removed B, and B, which has removed A. If a thief holds B's disk and file, the thief can make B send exactly what it would send
had the operator overridden there, with any clock. So A, which must not stop for the thief, cannot stop for the operator's B either. The same holds with the two names swapped. So both go on,
unless one can show something that no removed machine has ever had. The administrator's token will not do, since the sides may know different ones and each side's operator has shown it to a node. That leaves the authority's key, which is on no node.

**Fix.** After an override, `node remove` and `node replace` sign the voters' certificates again, with a succession that lies above every retirement from before the override and below every later one. They keep their keys.
The leader of an override goes on sending its membership to the machines that were replaced while they were written off, and to the removed ones that its file names, on a connection from which it believes nothing. The earlier side takes the new certificate for that of a machine
which was added again, hears of the later override, and stops serving with its ledger kept. The later side still refuses the earlier one's certificate.

**Cost.** The peer port has a new service, and the answer to a change of nodes has a new field, `survivors`. The leader of a cluster that has been overridden keeps dialling each such machine, or a removed one until it is deleted from the file.
The membership has two new fields, `Second` and `Replaced`.

**Test.** `TestOfTwoOverridesThatHaveRemovedEachOtherOnlyOneServes`, which now waits for the earlier side to hear of the later one, and demands that it is the later one that serves.
`TestARemovedMachinesOwnOverrideAndRemovalsStopNobody` holds the fix to SEC-5.

**An independent attack** broke the first fix in three ways, which are mended. The worst had reopened SEC-5: if the survivor was lost before the others heard of its override, their `node remove` wrote a number far below its new certificate's, and ended nothing.
A retirement is now numbered by the second at which the operator asks, by the clock of the node that is asked, so the operator's later decision wins (`TestRemovingTheLostSurvivorOfAnOverrideEndsItsFile`).
The side that had been stopped advised another override, and accepted one (`TestTheEarlierOfTwoOverridesThatHaveRemovedEachOtherCannotOverrideBesideTheLater`). And `node replace` was not covered (`TestOfTwoOverridesThatHaveReplacedEachOtherOnlyOneServes`).
A second attack found that the notices upset a successor to which the old address had come to lead, so they now count only in an earlier history (`TestANoticeForARemovedMachineIsNotTakenForAMembersReport`).
It also found that a wrong clock could leave a file valid. So `node remove` and `node replace` now send the succession in the node's file, as the new parameter `succession`, and the retirement passes that (`TestARemovalAfterAnOverrideEndsAFileThatWasWrittenUnderAClockThatWasAhead`).
A removal without that file at hand still relies on the clock, since nothing else knows what a history that was given up has issued. `TestARemovalWithoutTheFileEndsOneThatWasWrittenUnderAClockThatWasAhead` shows that, and is expected to fail.

**What remains.** If the later removal is made without `authority.json`, or the survivor's file is not copied out, both still serve, and by the argument above they must. The command says so.
So they do if the earlier side removes the later one's survivor after that override, since each side has then been told last to distrust the other.
`TestOfTwoOverridesThatHaveRemovedEachOtherWithoutTheAuthorityOnlyOneServes` shows it, and is expected to fail.
They also both serve until the new certificate is in use and the earlier side has been reached. An outside check started that side 2 s after the files were copied out, and it served for 4 s. Started 15 s after, it answered nobody.
