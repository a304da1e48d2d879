# AGENT-18. No feature is saved if the reference set is on a full volume

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A student saved 0 of 200 outputs, though its own disk had room.

**Cause.** Every write needed room in every folder.

**Fix.** It needs room only where it goes.

**Test.** `test_outputs_are_saved_though_the_items_are_on_a_full_volume`.
