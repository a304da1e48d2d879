# KNOWN-B5. One node that is restored with its marker can lose a receipt

State: partly fixed: for copied files, and wherever a peer that is present recalls more. For the rest no fix is possible.

**How it showed.** A and B gave a receipt while C was away. B's disk and its marker were both put back to before then, and A was stopped. B and C then served: the retry of that upload got another receipt, and a revoked token worked. docs/design/fence.md had always asked that this never be done, but only one disk of three had gone back, so it breaks the first promise.

**Cause.** The marker was the only thing by which a node knew that its disk is old. A snapshot of the machine's memory, or a second `logitx create`, has the same effect.

**Fix.** [The anchor and the peers' recollections](../restored-disks.md) overrule a marker. This file used to say that no fix was possible, which was untrue of its own test: that copied files.

What remains is an image of the file system that was made after C last heard B. No fix for that keeps both promises. B and C hold exactly the bytes that they would if A had died before that receipt, and then they are a sound majority that must go on. This is the argument of [OUT-3](OUT-3-power-cut-beside-a-dead-node.md) with the marker inside the snapshot. When A returns, the fork is found, and sites are told (KNOWN-B1).

**Test.** `TestAReceiptSurvivesOneNodeThatIsRestoredWithItsMarker`, which now restores an image, and is expected to fail. `TestAReceiptSurvivesOneNodeWhoseFilesAndMarkerAreCopiedBack`, `TestAReceiptSurvivesOneNodeThatIsCreatedAgainBesideOneThatRecallsIt` and `TestEvidenceKeepsARestoredNodeOut` pass.
