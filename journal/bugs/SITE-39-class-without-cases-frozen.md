# SITE-39. A class of which the clinic has no case was frozen whenever the new head was worse in other classes

State: fixed.

**How it showed.** An independent check ran a clinic's first round with no consensus, and then had a hospital teach a class. The new head was worse by rounding alone, so the class stayed NaN for good.
In the same way a liar's class stayed after an honest hospital had taken its place.

**Cause.** The held-out cases cannot judge such a class, but they alone decided whether the whole file was replaced.

**Fix.** Where the old head stays, such classes are still taken from the new one. A softmax, or a head for another backbone, cannot be changed in part, and `status` then names the classes that are not renewed.
An independent attack found that the twin by which the file is judged did not get the renewed class, and so vouched for a liar's class once the site had a case of it. Both now change together.

**Cost.** A clinic that lacks a class which the consensus teaches writes its exported file in every round.

**Test.** `test_a_renewed_class_is_judged_as_it_is_in_the_file`, `test_a_class_that_the_consensus_begins_to_teach_reaches_the_triage_model` and `test_a_liars_class_is_learnt_afresh_once_an_honest_site_teaches_it`.

**Attack.** An independent check found that, since the fix of SITE-45, a lying or weak teacher overwrote a class that the clinic had learnt from five or eight cases of its own, none of them held out. It also found that the test of the twin now passed with the twin's renewal removed, and wrote one with a held-out case that fails without it.
The first is fixed under SITE-45. The new test is `test_a_renewed_class_is_judged_as_it_is_in_the_file_by_a_held_out_case`.
