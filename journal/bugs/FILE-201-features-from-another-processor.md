# FILE-201. Features from another processor gave wrong thresholds

State: fixed.

**Found by** an independent check.

**How it showed.** With an 8-bit backbone, a clinic whose processor differed from the operator's flagged none of its ill patients.

**Cause.** Equal digests and steps were taken to mean equal outputs.

**Fix.** ONNX Runtime is asked for exact products. Beyond that, the index of features has what the operator's machine gave for the stand-ins, and a site that gets other numbers refuses it. Saved outputs and thresholds are kept with the model's response to two made-up inputs. See [the design](../one-path-and-one-gate.md).

**Test.** `test_features_that_this_computer_would_not_give_are_refused`, and `test_a_folder_that_moves_to_another_computer_keeps_no_outputs_or_thresholds`.

**Cost.** Up to eight runs of the backbone in a turn, and two of the model when `predict` starts. A backbone's saved outputs of release 0.4 are computed once more.
