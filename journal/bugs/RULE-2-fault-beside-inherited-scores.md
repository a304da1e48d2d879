# RULE-2. While the honest hospitals inherit their scores, a scored site with a plain fault is not named

State: open.

**How it showed.** Swapped classes, one shuffled class, a shift of one logit and planted findings were each named beside scored hospitals, and never once those had sent the same values under an inherited score.

**Cause.** With fewer than two peers whose uploads are from their scored models, the comparison falls back to `basisOtherModels`, which tests no single class and has far higher thresholds.

**Test.** `TestAScoredSiteWithAFaultIsNamedWhileTheOtherHospitalsInherit`.
