# AGENT-77. A model that the agent refused was dated only once it was accepted

State: partly fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** A file that was first seen in generation 2 was listed as of 14, with a bound of 4, once the settings had been corrected.

**Cause.** The model was loaded before it was dated.

**Fix.** An ONNX model is dated even if it is refused for what it states. A function is known by what it gives, so it is still dated when it first runs.

**Test.** `test_a_model_grows_older_while_the_agent_refuses_it`.
