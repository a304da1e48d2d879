# AGENT-209. An unused output was left out of a patient's softmax

State: fixed.

**Found by** an independent check.

**How it showed.** A patient whom the model put in a class that the exchange lacks was printed as normal.

**Cause.** The unused logits were dropped first. A function's named outputs were even replaced by other numbers.

**Fix.** `Network.run_whole` keeps them, and the function's process passes them on. A class with no `positives` stays in the softmax too.

**Test.** `test_an_unused_output_stays_in_a_patients_softmax`.

**Cost.** The printed probabilities may add up to less than 1.
