# OPS-7. A removal drops an address that an override needs, and its repeat keeps one that has ended

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. `node override` could not find a node that was leaving its zone, or that had been removed while it was down.
And after an interrupted `node remove` or `node replace` was repeated, new sites were given the old machine's address.

**Cause.** A removal dropped the address from the credentials at once, and an override looked only there. A repeat took the old address from the cluster, which no longer had it.

**Fix.** An override also tries the address in the node's file, and adds it to the credentials once it is done.
A repeat takes the old address from the node's file in the set-up directory.

**Cost.** None. The first fix kept a leaving node's address until the removal was repeated. An independent tester showed that it could then stay for good, so it is dropped at once, as before.

**Test.** `TestAnOverrideFindsANodeWhoseAddressHasLeftTheCredentials` and `TestARepeatedChangeOfNodesDropsTheOldMachinesAddress`.

**Tried on the real system.** An independent tester killed additions, replacements and removals at four points and repeated them under load, with three nodes and with zones, and saw overrides find removed and leaving nodes.
