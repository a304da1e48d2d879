# ADM-211. A viewer and a withdrawn site could learn validation labels

State: fixed.

**Found by** an independent check.

**How it showed.** It was read from the code, and a test bore it out. A viewer was told the cases of a group of one item. A withdrawn site still had its heads compared.

**Cause.** The results by group were the same for all roles, and a contest did not ask whether the site was withdrawn.

**Fix.** All but administrators get the cases rounded down to a multiple of five, and no AUROC where that leaves 0. To hide only small groups would not do, since the totals less the other groups would show them. A withdrawn site is answered as one that has no score left.

**Cost.** A withdrawn site's agent gets no contest and no new thresholds. A large group with no case still shows that it has under five.

**Test.** `TestNeitherAViewerNorAWithdrawnSiteLearnsValidationLabels`.
