# L-47. Validation labels of other items flattened the first two sites

State: what remains is a limit.

**Found by** a reading of the journal.

**How it showed.** With the labels in the wrong order, the first two sites' receipts kept calibrations that turn a model into a constant. An audit also still ended the trimming, though it could mute nobody.
One wrong column among right ones flattened its class in every model.

**Cause.** The test for labels that fit nobody needs the median of three judges, and takes all classes together.

**Fix.** At level 2, while no class has three judges and none shows skill, a score that shows none lends the identity. Using the median of one or two judges would miss those that score under 1000 by luck. Once three judges speak against the validation labels, no class is protected.

By the losses, a wrong column is a class that nobody knows. But models that know a class agree with each other, and blind ones [seldom](CORE-31-blind-models-that-agree.md) do. So the node that makes a fit [gives such a class an offset alone](../../docs/reference/consensus.md#one-wrong-column), which needs no level.
It gives all models that agree the same standing. A search for the column that a model does fit was dropped, since it finds only swaps.
The identity was tried first. But weak models can all fail a right column by bad luck, and one that was trained with `pos_weight` would then have kept its shift.

**Cost.** If the first two models really know nothing, their first uploads are not calibrated either. The first model that is sure of a class which it does not know is not scaled there, until its next score. It has the least weight.

**Test.** `TestValidationLabelsOfOtherItemsFlattenNobodyAndEndNoTrimming`, `TestSwappedValidationColumnsFlattenNobody`, and those of `columns_test.go`.

**What remains.** Only the first case has an expected failure.

- A wrong column with under 10 cases still flattens its class, since sound models often fail so few right labels by bad luck. `TestAWrongValidationColumnWithFewCasesFlattensNobody`.
  We tried five cases, in 200 runs with four real models and 5 to 9 cases. A wrong column then flattened one of them in 4 runs in place of 9.
  With the models made overconfident it was 110 in place of 193, but all four lost their weight in 49 runs, and right labels were blamed in 22. Neither had happened before, so it was not kept.
- Below level 2 the very first site is flattened by a set that is wrong as a whole, until it uploads beside three judges. It looks just like a broken model, and those rules cannot put the decision off.
- In an exchange with hospitals, clinics are not trimmed in a class whose column is wrong.

## In release 0.4

The remainder is [a stated limit](../../docs/reference/consensus.md#limits). `TestAWrongValidationColumnWithUnderTenCasesFlattensItsClassButKeepsTheRanking` holds it to its bound.
