# RULE-2. While the honest hospitals inherit their scores, a scored site with a plain fault is not named

State: open.

**How it showed.** Swapped classes, one shuffled class, a shift of one logit and planted findings were each named beside scored hospitals, and never once those had sent the same values under an inherited score.

**Cause.** With fewer than two peers whose uploads are from their scored models, the comparison falls back to `basisOtherModels`, which tests no single class and has far higher thresholds.

**Fix.** None has been made. Treating peers that inherit as if they were scored names these faults, but in a trial it also accused an honest site when all of its peers had shifted by 0.7 logits.
Any fix must be measured for false warnings among sites that learn and inherit, and that has not been done. Until then, have the hospitals send validation predictions with each model.

**Test.** `TestAScoredSiteWithAFaultIsNamedWhileTheOtherHospitalsInherit`.
