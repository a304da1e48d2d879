# FILE-104. Records were filled with zeros in silence

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** Records of 100 Hz and a model of 500 Hz gave 0.04 in place of 0.95.

**Cause.** Any length was fitted to the model's.

**Fix.** See [the decision](../reading-records.md).

**Test.** Those of `test_agent_records.py`.
