# DATA-2. A first plan that met an append of shards broke all assignments

State: fixed.

**Found by** an independent check of the data path.

**How it showed.** A site asked for its first assignment while 10 shards became 20. From then on every site's request panicked, also after restarts.

**Cause.** The plan was made for 10 shards and recorded for 20. Its three sets of 2 bytes were read as two of 3, which named shards that do not exist.

**Fix.** A node ignores a plan that names an unknown shard, and the site gets a new one. At level 2 `SetPlan` also states its number of shards, and the rules ignore any other. Changing `DecodePlan`, or raising every site's count of plans, would have split a cluster at level 1.

**Test.** `TestAFirstPlanThatAnAppendOvertakesKeepsNoSiteFromItsAssignments`.

A reading of the code found four more of this kind:

| what | fix | test |
| --- | --- | --- |
| Validation labels of 2 classes and 300 items passed for 3 of 200. | The command states its classes. A node checks them, and from level 2 so do the rules. | `TestValidationLabelsThatAnAppendOvertakesAreRefused` |
| Only the API kept too wide a record from the rules. | From level 2 the rules refuse it. | `TestARecordWithTooManyClassesIsRefused` |
| A node kept the boards and censuses of earlier shapes for ever. | It drops them. | `TestNothingIsKeptForAShapeThatAnExchangeHasLeft` |
| A restore left uploads with earlier classes unpacked. | It packs every width that the exchange has had. | `TestARestorePacksUploadsOfEveryWidthThatAnExchangeHasHad` |
