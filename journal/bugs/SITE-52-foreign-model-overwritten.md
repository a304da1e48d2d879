# SITE-52. The agent overwrites a clinic's own model that is called `triage.onnx`

State: fixed.

**How it showed.** An independent check put a model of its own under that name. `check` said that all was ready, and the first turn replaced it and left no copy.

**Cause.** A model without the agent's metadata was taken for a damaged export.

**Fix.** `check` and each round refuse to replace a model that has none of the agent's nodes. A file that is no model at all is still replaced.

**Test.** `test_a_clinics_own_model_that_is_called_triage_is_not_overwritten`.
