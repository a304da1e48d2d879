# LEAD-5. After `exchange set --generation`, an agent uploads a stale model as fresh

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** A model that was first seen offline in generation 2 counted as one of 13.

**Cause.** The time since was divided by the new, longer period.

**Fix.** The agent notes the period when it sees the model, and takes the shorter one. A period that was shortened and lengthened again within one outage is still not known to it.

**Test.** `test_a_period_that_is_lengthened_meanwhile_does_not_make_the_model_new`.
