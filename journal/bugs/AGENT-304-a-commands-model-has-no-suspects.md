# AGENT-304. Nothing said that a withdrawn site had taught a command's model

State: fixed.

**Found by** an independent check.

**How it showed.** After a rollback, the model's only teacher was withdrawn. Neither `card` nor `status` said so.

**Cause.** Only the built-in learner's notes were read for suspects.

**Fix.** A command's notes are read too. `status` warns after a rollback, and lists the classes as wrong while the turn fails.

**Test.** `test_a_commands_model_that_is_put_back_has_suspects_too`.

**Cost.** None.
