# SEC-5. A removed or replaced node's file still read everything, and could make the other nodes discard their ledgers

State: fixed.

**How it showed.** After `node remove`, the holder of the node's file fetched the whole state and an upload from the peer port. Forged reports of an override then made both remaining nodes discard their ledgers.

**Cause.** The peer port took any certificate of the cluster's authority, and a replaced machine's certificate could not be told from its successor's.

**Fix.** The membership records a number for each name whose machine was removed or replaced, and the certificate of the next machine of that name carries it.
A connection with a lower one passes nothing more, whichever side opened it and even if it was open already. Such a machine is only told who the members are, on its own connection,
so that it knows that it is out. The commands also write the numbers into the other nodes' files, for a node whose disk is empty or old.

What no node can do is refuse a machine of whose removal it has had no word, from a member or from its file. Nor do sites check whether a certificate has ended. docs/security.md says both.

**Cost.** The membership, the node's file and the peer certificate each have a new field, and the ledger's control connection has a new kind of answer. `PUT` and `DELETE /v1/nodes/{name}` answer 200 with a body, not 204.
A node that is removed and added again must be given its new file, and says so.

**Test.** `TestARemovedNodeCanNeitherReadNorChangeTheCluster` (removed, replaced, and added again), `TestANodeWithAnEmptyDiskRefusesARemovedNode` and `TestARetiredMachineIsToldWhyItIsShutOut`.
`TestReplaceAtANewAddress` now gives the new machine a certificate with its number, as `node replace` does, and is otherwise unchanged.
