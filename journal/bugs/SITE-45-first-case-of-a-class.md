# SITE-45. A clinic's first case of a class makes its triage model miss that class

State: fixed.

**How it showed.** An independent check gave one correctly labelled case to a clinic that had learnt a class from a hospital. The next model found 10% of the patients with that class (54% with a softmax) where the last had found all, and `status` said that all was well.

**Cause.** Any positive case made a class count as one that the site can judge. But three in four are not held out, and held-out cases that all lack a class reward the head that never gives it.

**Fix.** A class is judged only if the held-out cases have both kinds. Any other is taken from the consensus, and is kept while its teachers are away. The site uploads what its own cases teach of it, since an unjudged echo would keep a withdrawn site's lie alive. `status` names the classes of which its figures say nothing.

**Cost.** A site with a few cases of a class, none of them held out, now follows the consensus in it. One held-out case is enough to end that, and is thin evidence.

**Test.** `test_a_clinics_first_case_of_a_class_does_not_make_the_triage_model_miss_it` and `test_a_site_uploads_no_echo_of_a_class_that_it_cannot_judge`.
