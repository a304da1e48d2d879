# LIAR-4. If half of the hospitals train with `pos_weight`, one clinic ruins every class that is not calibrated

State: partly fixed, and the rest is a limit.

**How it showed.** With real models and no validation set, one lying clinic took the mean AUROC from 0.723 to 0.662, and four classes to about 0.51. With 500 validation items, hernia, which had under five cases, fell from 0.776 to 0.515.

**Cause.** The two camps of hospitals lie logits apart, and the ninth voice chooses between them for each item.

**Fix.** A class with one to four cases now gets [an offset alone](../../docs/reference/consensus.md#calibration-and-loss), which brings the camps together. Through a cluster, hernia has 0.773 with the liar and without it.

A class with no case stays exposed, and so does every class of an exchange with no validation set. We found no mend for that. Moving each voice to the median of the voices' means lets a tuned liar choose the camp for each shard instead of each item, and raised the error of the probabilities from 7 to 18 points. If hospitals shift one by one, any rule's level must jump somewhere, and there one site decides.
The warning `class_uncalibrated` names each class with under five cases in which the middle half of the hospitals span more than 3 logits, after any offset. Without a validation set, the hospitals get the warning `offset`.
An independent check found that replacing the validation set removed `class_uncalibrated`, although no upload had changed. The hospitals' frozen scores now keep the list of such classes.
It also found that hospitals which shift only in a model that inherits its score do not give this warning, since it goes by validation predictions. They get `wild_values` instead, and if they are half or more, so can the sound ones.

**Cost.** With no fault, hernia has 0.773 where it had 0.776, and the mean of all classes 0.7357 where it had 0.7359. In a NumPy copy of the rule one case of 493 was clearly worse: a validation set that misses all but one case of a class raises the error of its probabilities from 1.5 to 7.5 points, as one with five such cases already did. The rule has changed: see [LIAR-5](LIAR-5-two-regions-cannot-outvote.md) for the formats.

**Test.** `test_one_clinic_cannot_ruin_a_class_in_which_half_of_the_hospitals_are_shifted`. Its case with no validation set is expected to fail.
`TestEachWarningHasACaseThatOnlyItCatches` has the warning, and `TestAnUncalibratedClassIsStillWarnedOfAfterTheValidationSetIsReplaced` the replacement. Three offsets in the vectors of `TestFitAgreesWithTheNumPyPrototype` were 0, and are now those that a NumPy copy of the new rule gives.

**An independent check** shifted three, four and five hospitals of eight, and got the warning each time. Of the offset it only reran the test.

**Since [the blind audit](../blind-audit.md).** From level 1 a class with no validation case gets an offset too, which mends it: the case with 60 validation items. What remains is the case with no validation set, whose test is still expected to fail.
With no labels at all, nothing says which of two equal camps is the shifted one. Adding the shift to the one, or taking it from the other, gives the same uploads.
