# LIAR-1. One clinic can invert a class that only one hospital or one region knows

State: partly fixed, and the rest is a limit.

**How it showed.** With real models, one of eight hospitals knew effusion and seven answered it at chance. One clinic that was scored honestly and then uploaded the opposite of its model took the class from an AUROC of 0.736 to 0.361. Where twelve clinics of one region knew it, one clinic took it from 0.739 to 0.496. No shortage of voices was reported.

**Cause.** Below three skilled voices the flat ones vote too. They outvote nobody, but they were counted as if they could.

**Fix.** The harm cannot be mended by any rule. Take two sites with equal receipts whose uploads are mirror images. Either could be the honest one. The inputs are the same in both worlds, so the labels are too, and if their AUROC is A in one it is about 1 − A in the other. Preferring hospitals only chooses which liar wins.

It is now visible. The census counts the voices that have a quality weight in a class and are not blind in it. If they are one or two it warns, names those voices, and says that the AUROC comes from validation predictions. Counting weights alone would miss most cases, since a blind hospital often has some weight. A class in which every voice is blind has no warning, because equally weak voices do outvote one another. So an expert that the validation set is too small to recognise is missed.

A region is different, since its clinics can outvote one of their own. The trimming of [LIAR-5](LIAR-5-two-regions-cannot-outvote.md) mends that case: one clinic's sign flip now gives 0.732 in place of 0.496. A lying hospital beside that region is again one voice against one, and still takes the class to 0.370.

**Cost.** A hard class, which only one or two voices know well enough, is warned of without any fault, and counts in `logitx_classes_with_few_voices`.

**Test.** `test_a_class_that_one_voice_knows_is_safe_from_one_site_or_said_not_to_be` and `test_the_operator_sees_that_one_clinic_has_inverted_a_class`.
`test_the_operator_is_told_who_alone_knows_a_class` checks the names, and `test_one_clinic_cannot_ruin_a_class_that_one_region_knows` the trimming. `test_one_clinic_cannot_ruin_a_class_that_one_hospital_knows` shows the harm, and is expected to fail.

**An independent check** had one or two experts, inherited scores and a new validation set, and the warning stayed. It goes if a liar that was scored honestly joins two experts, since that makes three voices.

**Since [the blind audit](../blind-audit.md).** With audit labels the liar is muted: `test_an_audit_saves_a_class_that_one_hospital_knows`. What remains is the case with no audit, whose test is still expected to fail.
