# SITE-18. The exported model is never tried, and may not load

State: fixed.

**How it showed.** With a backbone whose output had no batch axis, `status` announced a triage model that ONNX Runtime refused to load.

**Cause.** The export flattened the features into a column, and was never loaded.

**Fix.** The features are reshaped to rows of the head's width, and every export is tried before it replaces the last (SITE-12).

**Test.** `test_a_triage_model_that_status_announces_can_be_run`, in python/tests/test_agent_triage.py.

**An independent check** found that a file which was damaged between two rounds went unnoticed until the next. A change of its size or time now starts a round at the next turn (`test_an_exported_file_that_is_damaged_is_mended_before_a_round_is_due`).
