# AGENT-220. A model from a backup passed for the approved one

State: fixed.

**Found by** an independent check.

**How it showed.** A file from before approval was turned on overwrote `triage.onnx`, and went on to score patients.

**Cause.** Any kept model counted as approved.

**Fix.** Only the last model of the permanent record counts. `predict` refuses another, `status` says so, and the agent puts the right one back. The list `in-use.json` could not serve, since it takes the model before the last for an installation that was cut short.

**Test.** `test_a_model_from_before_approval_does_not_pass_for_the_approved_one`.

**Cost.** None.
