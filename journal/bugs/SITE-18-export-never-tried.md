# SITE-18. The exported model is never tried, and may not load

State: fixed.

**How it showed.** With a backbone whose output had no batch axis, `status` announced a triage model that ONNX Runtime refused to load.

**Cause.** The export flattened the features into a column, and was never loaded.

**Fix.** The features are reshaped to rows of the head's width, and every export is tried before it replaces the last (SITE-12).

**Test.** `test_a_triage_model_that_status_announces_can_be_run`, in python/tests/test_agent_triage.py.
