# FILE-47. One logit of a softmax was taken for a sigmoid's

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** In a single-label exchange, `classes = ["", "pneumonia"]` published healthy items as sick.

**Cause.** The unused outputs were dropped before the rule of FILE-1 could see them.

**Fix.** The agent refuses one logit of several there. Probabilities are still taken.

**Test.** `test_one_logit_of_several_is_not_taken_for_a_sigmoids`.
