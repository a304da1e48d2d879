# AGENT-303. An unchanged model scored nobody during a training, or after a cut one

State: fixed.

**Found by** an independent check.

**How it showed.** That lasted for a whole outage.

**Cause.** `predict` refused whenever a training was unfinished.

**Fix.** An accepted ONNX model is known by its digest, which is enough. A function still waits: see AGENT-322.

**Test.** `test_a_failed_training_leaves_an_unchanged_model_in_use`.

**Cost.** None.
