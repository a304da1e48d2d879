# LEAD-7. After the upgrade, a student takes weak labels in place of what hospitals taught

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** A student that had learnt from a cluster of release 0.1 fell from an AUROC of 0.97 to 0.48.

**Cause.** Only clinics with cases waited for hospitals in a class whose teachers were not noted.

**Fix.** `holds.py` serves clinics, the student and its command.

**Test.** `test_a_model_whose_teachers_were_not_noted_is_held_with_or_without_counts`.
