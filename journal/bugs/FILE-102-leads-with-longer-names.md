# FILE-102. Leads with longer names were learnt in the wrong order

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** Cases with HL7's names gave uploads with AUROCs of 0.42 and 0.48.

**Cause.** Unknown names were taken to be in order.

**Fix.** See [the decision](../reading-records.md).

**Test.** Those of `test_agent_records.py`.
