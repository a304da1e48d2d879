# PAGE-1. The map of shards counted a fully muted hospital

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** Its shards stayed under "Enough".

**Cause.** The census counted every listed hospital.

**Fix.** It counts those that answer some class.

**Test.** `test_a_hospital_that_is_muted_in_every_class_leaves_the_map` and `TestAHospitalThatAnswersNoClassIsNotCounted`.
