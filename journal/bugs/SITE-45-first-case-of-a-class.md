# SITE-45. A clinic's first case of a class makes its triage model miss that class

State: fixed.

**How it showed.** An independent check gave one correctly labelled case to a clinic that had learnt a class from a hospital. The next model found 10% of the patients with that class (54% with a softmax) where the last had found all, and `status` said that all was well.

**Cause.** Any positive case made a class count as one that the site can judge. But three in four are not held out, and held-out cases that all lack a class reward the head that never gives it.

**Fix.** A class is judged by the held-out cases only if they have three of each kind. Any other is taken from the consensus, and is kept while its teachers are away, unless that does worse on all the site's cases than they do by themselves under cross-validation (`rare.py`).
The site uploads what its own cases teach of such a class, since an echo could keep a withdrawn site's lie alive. `status` names the classes of which its figures say nothing.

**Cost.** A round fits four more heads if the site has such a class. Its uploads in that class no longer gain from the consensus. A softmax that wins with the consensus on the held-out cases is still uploaded whole, as before.

**Test.** Those of `python/tests/test_agent_rare_classes.py`, above all `test_a_clinics_first_case_of_a_class_does_not_make_the_triage_model_miss_it`.

**Attack.** An independent check saw the tests fail without the fix, ran clinics with one to eight cases of a class, and found four new faults: a lying or weak teacher overwrote a well-learnt class, a clinic with no judged class learnt a useless head, an earlier release's softmax was frozen, and a withdrawal forced in a failed softmax. It also found that the class was still largely missed with two cases among 242, one of them held out, and that a softmax could still upload an echo.
That was the first form of the fix, which took the consensus unseen and judged by one held-out case. The form above passes its tests of all but the last, which is under Cost.
