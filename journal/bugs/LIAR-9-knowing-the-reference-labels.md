# LIAR-9. A hospital that knows the reference labels can spoil the consensus

State: partly fixed, and the rest is a limit.

**How it showed.** With real models, a hospital that pushes every item against the truth takes the AUROC from 0.738 to about 0.57.

**Cause.** It is the mirror image of a far better hospital, so whatever muffles one muffles both.

**Fix.** None was found. In a NumPy copy of the rule, narrowing the clamp to 0 lifted 0.568 only to 0.662. It lowered the faultless consensus from 0.739 to 0.732, which is below the best single model, and a class with two experts from 0.729 to 0.677.
Secret labelled items in the shards could tell the two apart. Keep the reference labels from the sites.

**Test.** `test_a_hospital_that_knows_the_reference_labels_cannot_ruin_a_class`.

**Since [the blind audit](../blind-audit.md).** With audit labels the liar is muted: `test_an_audit_stops_a_hospital_that_knows_the_reference_labels`. What remains is the case with no audit, whose test is still expected to fail.
