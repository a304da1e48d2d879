# SEC-5. A removed or replaced node's file still read everything, and could make the other nodes discard their ledgers

State: partly fixed.

**How it showed.** After `node remove`, the holder of the node's file fetched the whole state and an upload from the peer port. Forged reports of an override then made both remaining nodes discard their ledgers.

**Cause.** The peer port took any certificate of the cluster's authority, and a replaced machine's certificate could not be told from its successor's.

**Fix.** The membership records a number for each name whose machine was removed or replaced, and the certificate of the next machine of that name carries it.
A connection with a lower one passes nothing more, whichever side opened it and even if it was open already. Such a machine is only told who the members are, on its own connection,
so that it knows that it is out. The commands also write the numbers into the other nodes' files, for a node whose disk is empty or old.

An independent check found three ways round the first fix, which are closed. A caller could spell its name in capitals or with a dot, so the name must now be the certificate's exactly.
A restored cluster keeps the authority and took the old files, so the certificate now names its cluster. And no command could end the file of a node whose joining an override had given up, which `node remove` now does.
It also found two faults that the fix had caused. A member that was leaving its zone was noted in the files too early, and its connection was never judged again, so a live majority could stop. It is now noted only once it has gone, and a retired machine's connection ends after 2 s.
And a cluster served beside a removed machine's override for ever, since it ignored that machine. It now answers, and that machine stops for good.
An override still gives up a removal that neither its node's disk nor its file knows of (SEC-11), as it does every later act; its help says to repeat those.

What no node can do is refuse a machine of whose removal it has had no word, from a member or from its file. Nor do sites check whether a certificate has ended. docs/security.md says both.

**Cost.** The membership, the node's file and the peer certificate each have a new field, and the ledger's control connection has a new kind of answer. `PUT` and `DELETE /v1/nodes/{name}` answer 200 with a body, not 204.
A node that is removed and added again must be given its new file, and says so. Nodes' files from before this fix need `logitx renew`, since their certificates name no cluster.

**Test.** `TestARemovedNodeCanNeitherReadNorChangeTheCluster` (removed, replaced, and added again), `TestANodeWithAnEmptyDiskRefusesARemovedNode`, `TestARetiredMachineIsToldWhyItIsShutOut`,
`TestARemovedNodeCannotSpellItsNameAnotherWay`, `TestARemovedNodesFileStaysEndedAfterARestore`, `TestRemovingANodeThatAnOverrideForgotEndsItsFile`,
`TestALeavingNodeIsHeardByOneThatMissedItsRemoval` and `TestANodeThatWasRemovedDoesNotServeBesideTheClusterAfterItsOwnOverride`.
`TestReplaceAtANewAddress` now gives the new machine a certificate with its number, as `node replace` does, and is otherwise unchanged.
