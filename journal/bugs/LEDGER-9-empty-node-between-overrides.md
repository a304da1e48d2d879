# LEDGER-9. A node without a log carried things from one override into its rival

State: fixed.

**How it showed.** The simulation found it once it drew overrides at random. A node with an empty disk had been readmitted after one override, and then met a later rival. It took the rival's log to differ from that of a peer.

**Cause.** Such a node changed only the membership that it knew. It kept its peers' claims and its readmission from the first lineage. By reading, a snapshot of the first lineage that was still arriving would also have become the state to which the rival's entries were applied.

**Fix.** The node forgets its peers and takes a new ticket when it changes lineage. No node changes lineage or discards its ledger while a snapshot is arriving.

**Test.** `TestANodeWithoutALogTakesNothingFromOneOverrideIntoAnother` and `TestRandomFaultsWithOverrides`.

**Independent check.** It read the fix, ran 500 new seeds with overrides, and found nothing.
