# SITE-42. A softmax lost, or never learnt, a class that only the consensus taught

State: fixed.

**How it showed.** In an independent check of a single-label exchange, a triage model that was right on over 90% of the items was replaced by one that missed a class, while the hospital still taught it. `status` said that all was well.

**Cause.** The held-out cases have no case of the class, so they reward a head that never gives it, and the recipe without the consensus won. The old file was protected only once nobody taught the class.

**Fix.** A site that lacks a class which the consensus teaches takes the best recipe that uses the consensus. A softmax that knows a further class replaces the file even if its loss is higher, and `status` names the classes that it does not know.
An independent attack showed that a useless consensus then ruined the site's own classes. So both steps now ask that the head be about as often right on the held-out cases.

**Cost.** For the sake of the further class, such a model may get a twentieth of the held-out cases, or one case, wrong besides.

**Test.** `test_a_further_class_does_not_let_a_useless_softmax_in`, `test_a_softmax_keeps_a_class_that_the_consensus_still_teaches` and `test_a_softmax_learns_a_class_that_the_consensus_begins_to_teach`.
These share their set-up with `test_a_softmax_keeps_a_class_while_the_consensus_lacks_it`, whose data and assertions are unchanged.

**Attack.** An independent check saw the test of a newly taught class fail with the fix removed, and ran a softmax at clinics with one or two cases of a class that a hospital teaches. With 240 other cases and two of that class, one of them held out, the model dropped the consensus and found only 47% of that class.
That is fixed under SITE-45 (`test_a_first_held_out_case_does_not_make_the_triage_model_miss_its_class`).
