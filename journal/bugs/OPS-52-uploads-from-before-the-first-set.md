# OPS-52. Uploads from before the first validation set returned with no weight

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** Three hospitals had uploaded with the full weight. The exchange then got its first set, and was restored. Their uploads came back with a weight of 0, and labels moved by up to 0.08.

**Cause.** An upload was weighed as at the moment of its return.

**Fix.** The first set notes each site's highest revision, and the list carries that. An undone upload up to it gets the full weight and no calibration.

**Limits.** That includes the later shards of a model which was in mid-pass at that moment. It takes a list, and a set that was given at level 2.

**Test.** `TestUploadsFromBeforeTheFirstSetReturnWithTheirWeight`.
