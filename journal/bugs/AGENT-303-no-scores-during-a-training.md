# AGENT-303. An unchanged model scored nobody during a training, or after a cut one

State: fixed.

**Found by** an independent check.

**How it showed.** That lasted for a whole outage.

**Cause.** `predict` refused whenever a training was unfinished.

**Fix.** The accepted models are known by their digests, which is enough. Only a function with no known file of weights still waits.

**Test.** `test_a_failed_training_leaves_an_unchanged_model_in_use`.

**Cost.** None.
