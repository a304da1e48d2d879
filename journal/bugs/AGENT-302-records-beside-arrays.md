# AGENT-302. Records with other leads were scored if the reference items were arrays

State: fixed.

**Found by** an independent check.

**How it showed.** Their flags found few of the cases.

**Cause.** A record was compared only with reference records.

**Fix.** It is compared with the leads and rate that the model states. If there are none, it is in doubt.

**Test.** `test_a_record_is_held_to_what_its_model_has_learnt`.

**Cost.** None.
