# SEC-12. Two overrides that have each removed the other both serve

State: partly fixed. No fix is possible for the rest.

**How it showed.** An independent check found it by reading. The operator overrides at one node and removes the rest, and later does the same at another node while the first is down. Once both run, both answer.

**Cause.** Neither has the other among its members, so neither ever calls the other. And if one did, the other would ignore it, since a removed machine must not be able to stop a cluster (SEC-5).

**The nodes cannot decide this by themselves.** Take node A, which has removed B, and B, which has removed A. If a thief holds B's disk and file, the thief can make B send exactly what it would send
had the operator overridden there, with any clock. So A, which must not stop for the thief, cannot stop for the operator's B either. The same holds with the two names swapped. So both go on,
unless one can show something that no removed machine has ever had. The administrator's token will not do, since the sides may know different ones and each side's operator has shown it to a node. That leaves the authority's key, which is on no node.

**Fix.** After an override, `node remove` signs the voters' certificates again, with a succession that lies above every retirement of an earlier history and below every one of its own. They keep their keys.
The leader of an override goes on sending its membership to the removed nodes that its file names, on a connection from which it believes nothing. The earlier side takes the new certificate for that of a machine
which was added again, hears of the later override, and stops serving with its ledger kept. The later side still refuses the earlier one's certificate.

**Cost.** The peer port has a new service, and the answer to a change of nodes has a new field, `survivors`. The leader of a cluster that has been overridden keeps dialling each removed node, until that is deleted from its file.

**Test.** `TestOfTwoOverridesThatHaveRemovedEachOtherOnlyOneServes`, which now waits for the earlier side to hear of the later one, and demands that it is the later one that serves.
`TestARemovedMachinesOwnOverrideAndRemovalsStopNobody` holds the fix to SEC-5.

**What remains.** If the later removal is made without `authority.json`, or the survivor's file is not copied out, both still serve, and by the argument above they must. The command says so.
`TestOfTwoOverridesThatHaveRemovedEachOtherWithoutTheAuthorityOnlyOneServes` shows it, and is expected to fail.
