# AGENT-213. All flags ended after a new validation set, and all was well

State: fixed.

**Found by** an independent check.

**How it showed.** A clinic could not get the new set's items. Its next model had no thresholds, and replaced one that had.

**Cause.** The model was installed first and scored later, and nothing looked at the outcome.

**Fix.** `gate.admit` fetches the thresholds first, and keeps a model that has flags if they do not come. `in_use.py` reports a model without flags, with the reason.

**Test.** `test_a_model_keeps_its_place_until_the_next_has_flags`, and `test_flags_do_not_keep_what_a_withdrawn_site_taught`.

**Cost.** A better model can wait until it can be scored. That includes one that is learnt offline.
