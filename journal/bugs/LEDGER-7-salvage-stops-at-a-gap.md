# LEDGER-7. `node salvage` left out the receipts from before a disk's own override

State: fixed.

**How it showed.** After two rival overrides it listed one of the two receipts that only the losing disk had.

**Cause.** The walk back through a shard's versions ended at the gap in the numbers where that disk had begun a history.

**Fix.** At a gap it goes on from the latest version below it, which it finds from the receipts that began or ended there.

**Test.** `TestSalvageListsTheReceiptsFromBeforeADisksOwnOverride`.

**Independent check.** It found that the losing override was itself listed among the acts to repeat, which it no longer is.

The test failed once by chance, when its first upload had not reached the node that it then overrides at. It now stops node 2 during that upload.
