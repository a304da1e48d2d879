# L-47. Validation labels of other items flattened the first two sites

State: fixed at level 2.

**Found by** a reading of the journal.

**How it showed.** With the labels in the wrong order, the first two sites' receipts kept calibrations that turn a model into a constant. An audit also still ended the trimming, though it could mute nobody.

**Cause.** The test for labels that fit nobody needs the median of three judges.

**Fix.** While no class has three judges and none shows skill, a score that shows none lends the identity. Using the median of one or two judges would miss those that score under 1000 by luck. Once three judges speak against the validation labels, no class is protected.

**Cost.** If the first two models really know nothing, their first uploads are not calibrated either.

**Test.** `TestValidationLabelsOfOtherItemsFlattenNobodyAndEndNoTrimming`.

**What remains.** A wrong column among right ones looks like a class that nobody knows, and is flattened. `TestSwappedValidationColumnsFlattenNobody` is expected to fail.
