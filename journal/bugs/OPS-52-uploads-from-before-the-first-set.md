# OPS-52. Uploads from before the first validation set returned with no weight

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** Three hospitals had uploaded with the full weight. The exchange then got its first set, and was restored. Their uploads came back with a weight of 0, and labels moved by up to 0.08.

**Cause.** An upload was weighed as at the moment of its return.

**Fix.** In an exchange that got its set later, the list names the live uploads that have the full weight and no calibration. They return so. One revision for each site [was too coarse](REST-40-later-shards-gain-the-full-weight.md).

**Cost and limit.** To save a list, a node looks through all the uploads of such an exchange. It takes a list from level 2.

**Test.** `TestUploadsFromBeforeTheFirstSetReturnWithTheirWeight`.
