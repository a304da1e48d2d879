# FILE-122. An inverted aVR was read upright

State: fixed.

**Found by** an independent check of files.

**How it showed.** A Cabrera record with `ECG:-aVR`, `[-aVR]` or an unusual dash gave a label of 0.16 in place of 0.84, with no message. So did the advised alias `aVR|maVR`. `ECG_-_I` and `I non-inverted` were negated.

**Cause.** The sign came from a list of spellings alone, and a name that was not on it counted as upright.

**Fix.** With three limb leads or more, the signs are those that obey the laws and that most names agree with. The laws cannot tell the inversion of every lead, nor that of a chest lead. So a name may now leave its sign open: a minus on another lead than aVR, unless it comes first, or a mark that only aVR has. Such a lead is refused until `leads` states the sign.

**Test.** `python/tests/test_agent_limbs.py`.
