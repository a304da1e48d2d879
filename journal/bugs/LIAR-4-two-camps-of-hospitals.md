# LIAR-4. If half of the hospitals train with `pos_weight`, one clinic ruins every class that is not calibrated

State: open.

**How it showed.** With real models and no validation set, one lying clinic took the mean AUROC from 0.723 to 0.662, and four classes to about 0.51. With 500 validation items, hernia, which had under five cases, fell from 0.776 to 0.515.

**Cause.** The two camps of hospitals lie logits apart, and the ninth voice chooses between them for each item.

**Fix.** The harm remains, and is now visible. The warning `class_uncalibrated` names each class with under five cases in which the middle half of the hospitals span more than 3 logits. Without a validation set, the hospitals get the warning `offset`, as before.

With one to four cases there is a mend, which has not been made: fit an offset alone. In a NumPy copy of the rule hernia then had 0.773 instead of 0.515. It changes the rule and both checkers.
Without a validation set we found none. Moving each voice to the median of the voices' means lets a tuned liar choose the camp for each shard instead of each item, and raised the error of the probabilities from 7 to 18 points. If hospitals shift one by one, any rule's level must jump somewhere, and there one site decides.

**Cost.** There is a new kind of warning in the API.

**Test.** `test_one_clinic_cannot_ruin_a_class_in_which_half_of_the_hospitals_are_shifted`.
Both of its cases are expected to fail. `TestEachWarningHasACaseThatOnlyItCatches` has the warning.
