# LIAR-10. Trimming holds back the one clinic that knows a class

State: partly fixed, and the rest is a limit.

**How it showed.** An independent check of [LIAR-5](LIAR-5-two-regions-cannot-outvote.md)'s fix made up one region with no validation set, in which one clinic knew a class and the others had declared a single case of it. Nobody lied. The class had an AUROC of 0.782 beside two such clinics and 0.896 beside five, where it had 0.956 and 0.958 before. With a validation set the loss was 0.013.

With real models a validation set helps, but does not always mend it. The specialist here is the best model, with 0.734, beside two clinics of its region. Each class takes its turn, and the figure is their mean.
The first column of figures is from a cluster, and the others are from a NumPy copy of the rule.

| the other two clinics | 2,000 validation items | 500 | none |
| --- | --- | --- | --- |
| are weak in every class | 0.733 | not run | not run |
| are good models, but blind in this class | 0.710 | 0.659 | 0.615 |
| are good models, but weak in this class | 0.677 | 0.686 | 0.666 |

**Cause.** Without a validation set every clinic counts as skilled, so any three are trimmed, and the specialist's high values are cut to those of the others.
With one, a clinic that is good in the other classes can count as skilled in this one too, since a class with few cases is judged mostly by the model's loss over all.

**Fix.** We tried counting only clinics with more than one positive case towards the three, in a NumPy copy of the rule with real models. Twelve clinics of two regions each declared one case. A far better clinic beside them then gave 0.857 in place of 0.800, or 0.886 in place of 0.848 with a validation set. But a crude liar in its place gave 0.450 in place of 0.712, or 0.467 in place of 0.698, which is LIAR-5 again.

Three more variants were tried on the 493 cases of LIAR-5, and on 54 new ones. The specialist's figures are those of the last column above. *Clearly worse* is 0.005 of mean AUROC, 0.02 in one class, or half a point of error in the probabilities with a higher log loss.

| variant | beside blind clinics | beside weak ones | clearly worse, of the 493 | what a liar gains |
| --- | --- | --- | --- | --- |
| the rule as it is | 0.615 | 0.666 | | |
| no trimming | 0.728 | 0.731 | 61 | LIAR-5 |
| allow five eighths of a logit beyond the bounds | 0.678 | 0.706 | 37 | a tuned clinic that knows the validation labels leaves 0.615 in place of 0.693 |
| spare a clinic that correlates with the others | 0.617 | 0.731 | 27 | a tuned clinic leaves 0.658 in place of 0.728 |
| trim nobody where no clinic correlates with the others | 0.728 | 0.666 | 0 | beside one hospital that knows the class and two blind clinics, a crude clinic leaves 0.544 in place of 0.728 |

So the rule stays as it is, since a ruined class is worse.

No variant can do better beside blind clinics. Their values are independent of the truth, and so of the specialist's. Let a liar declare what the specialist declares, and upload a specialist's values for other items.
Without a validation set, the rule then gets receipts that are equal and uploads that are equally likely in the two cases. Whatever lets the one through lets the other through, and the liar can make its values as loud as it likes.
A clinic that does not know a class should abstain from it.

So no fix is left for the case without a validation set. For the case with one, we tried counting towards the three only clinics that are not blind in the class, in the small NumPy copy of [LIAR-5](LIAR-5-two-regions-cannot-outvote.md).
Each figure is the class's mean AUROC over 24 draws.

| the clinics | the rule as it is | only those that are not blind count |
| --- | --- | --- |
| a specialist and two blind ones | 0.658 | 0.683 |
| a specialist and two weak ones | 0.670 | 0.685 |
| twelve sound ones and a crude liar | 0.700 | 0.684 |
| two specialists, three blind ones and the liar | 0.647 | 0.614 |
| a specialist, five blind ones and the liar | 0.487 | 0.429 |

It helps the specialist, but lets a liar loose, so it was not kept. We know of no fix left to try. No change of the warnings can mend the labels, and the operator is already warned of too few voices.

**Test.** The case of `TestWhatOneClinicKnowsReachesTheLabels` with no validation set is expected to fail. Its case with one must pass.

**Since [the blind audit](../blind-audit.md).** Once an audit protects every class nobody is trimmed: the case with an audit of `TestWhatOneClinicKnowsReachesTheLabels`. What remains is the case with no audit, whose test is still expected to fail.
