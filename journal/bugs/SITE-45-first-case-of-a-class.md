# SITE-45. A clinic's first case of a class makes its triage model miss that class

State: fixed.

**How it showed.** An independent check gave one correctly labelled case to a clinic that had learnt a class from a hospital. The next model found 10% of the patients with that class (54% with a softmax) where the last had found all, and `status` said that all was well.

**Cause.** Any positive case made a class count as one that the site can judge. But three in four are not held out, and held-out cases that all lack a class reward the head that never gives it.

**Fix.** A class is judged by the held-out cases only if they have three of each kind. Any other is taken from the consensus, and is kept while its teachers are away, unless that does worse on all the site's cases than they do by themselves under cross-validation (`rare.py`).
The site uploads what its own cases teach of such a class, since an echo could keep a withdrawn site's lie alive. `status` names the classes of which its figures say nothing.

**Cost.** A round fits four more heads if the site has such a class. Its uploads in that class no longer gain from the consensus. A few cases cannot always refute a liar: one who inverts the rankings passes in about a fifth of the rare classes, mostly those with two to four cases, and costs them up to 0.05 AUROC. With a good consensus, the common classes were about 0.01 lower than before the fix.
A softmax that wins with the consensus on the held-out cases is still uploaded whole, as before.

**Test.** Those of `python/tests/test_agent_rare_classes.py`, above all `test_a_clinics_first_case_of_a_class_does_not_make_the_triage_model_miss_it`.

**Attack.** An independent check saw the tests fail without the fix, ran clinics with one to eight cases of a class, and found four new faults: a lying or weak teacher overwrote a well-learnt class, a clinic with no judged class learnt a useless head, an earlier release's softmax was frozen, and a withdrawal forced in a failed softmax. It also found that the class was still largely missed with two cases among 242, one of them held out, and that a softmax could still upload an echo.
That was the first form of the fix, which took the consensus unseen and judged by one held-out case. The form above passes its tests of all but the last, which is under Cost.

**Second attack.** An independent check compared one round of learning before and after the fix on real chest X-ray features, for clinics of 40, 100 and 250 cases with a good, weak, shifted, lying or absent consensus, 12 seeds each. Nothing changed without a consensus, but a good one gave a multi-label AUROC up to 0.026 lower, a shifted one flagged 10 to 26% of patients for a rare class where it had been under 1%, and in 30 further seeds a liar's softmax was taken by 80% of clinics of 250 cases where it had been 43%. A liar with inverted rankings also passed the trial in about a fifth of the rare classes, which lowered their mean AUROC by up to 0.05.
The first three are mended as that check proposed, and it measured about the old figures with those mends: a class that fails its trial follows the held-out cases' choice, a teacher may flag only a tenth of the site's healthy cases, and a softmax needs most of its rare classes to pass. Each has its test.
