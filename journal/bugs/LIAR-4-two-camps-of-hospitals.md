# LIAR-4. If half of the hospitals train with `pos_weight`, one clinic ruins every class that is not calibrated

State: open.

**How it showed.** With real models and no validation set, one lying clinic took the mean AUROC from 0.723 to 0.662, and four classes to about 0.51. With 500 validation items, hernia, which had under five cases, fell from 0.776 to 0.515.

**Cause.** The two camps of hospitals lie logits apart, and the ninth voice chooses between them for each item.

**Test.** `test_one_clinic_cannot_ruin_a_class_in_which_half_of_the_hospitals_are_shifted`.
