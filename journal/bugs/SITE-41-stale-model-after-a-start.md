# SITE-41. After a start, `status` calls a stale model new

State: fixed.

**How it showed.** While the model was loading, `status` said that all was well and that it was 0 generations old, although the turn had just heard that eight had passed. An agent that is killed in every turn would say so for ever.

**Cause.** The age was judged only five minutes into a turn, or at its end.

**Fix.** It is judged as soon as the turn has heard the generation. The log is told only at the end of the turn, since a new model may be about to replace the stale one.

**Test.** `test_status_calls_a_stale_model_stale_as_soon_as_a_turn_has_heard_the_generation`.

**Attack.** An independent check deleted the record of a stale model and started the agent with a function that hangs as it loads, and then killed it and started it again with the link down. Both times `status` called the model stale and exited with 1.
