# AGENT-208. A softmax gave a number for a class that it had never learnt

State: fixed.

**Found by** an independent check.

**How it showed.** Patients with that finding got a probability near 0, and some the flag 0.

**Cause.** Only NaN meant unknown, and a softmax has none.

**Fix.** `predict` goes by `known_classes` in the model's notes.

**Test.** `test_a_softmax_says_nothing_of_a_class_that_it_does_not_know`.

**Cost.** None.
