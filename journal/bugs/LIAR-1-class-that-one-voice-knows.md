# LIAR-1. One clinic can invert a class that only one hospital or one region knows

State: open.

**How it showed.** With real models, one of eight hospitals knew effusion and seven answered it at chance. One clinic that was scored honestly and then uploaded the opposite of its model took the class from an AUROC of 0.736 to 0.361. Where twelve clinics of one region knew it, one clinic took it from 0.739 to 0.496. No shortage of voices was reported.

**Cause.** Below three skilled voices the flat ones vote too. They outvote nobody, but they were counted as if they could.

**Test.** `test_a_class_that_one_voice_knows_is_safe_from_one_site_or_said_not_to_be` and `test_the_operator_sees_that_one_clinic_has_inverted_a_class`.
