# AGENT-307. The model in use was held to the next backbone's rate

State: fixed.

**Found by** an independent check.

**How it showed.** At a site with only features it refused its own records, and scored those at the other rate.

**Cause.** The stand-ins follow the newest features.

**Fix.** The model's own leads and rate decide. With a model that states none, a record is in doubt once the settings have others.

**Test.** `test_a_record_is_held_to_what_its_model_has_learnt`.

**Cost.** None.
