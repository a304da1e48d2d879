# SITE-113. On a full disk the earlier models never go

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** Every turn failed for lack of 17 MB, beside 34 MB of earlier models.

**Cause.** They were tidied only after a new one had been written.

**Fix.** `install` tidies first.

**Test.** `test_earlier_models_make_room_before_a_new_one_is_written`.
