# AGENT-322. A function scored patients with half-trained weights

State: fixed.

**Found by** an independent check.

**How it showed.** While a command wrote checkpoints in place, and after it was killed, the rows were wrong and bore the accepted model's digest.

**Cause.** AGENT-303's fix took one known file of weights as proof that all were known.

**Fix.** No function scores while its training is unfinished. Neither `files` nor a probe shows that every weight is covered. An ONNX model goes on scoring.

**Test.** `test_a_function_with_some_known_weights_scores_nobody_after_a_cut_training`.

**Cost.** AGENT-303 is back for all functions, as in release 0.4.
