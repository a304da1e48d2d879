# AGENT-15. A student with its own command exits with 0 though it has no model

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** It printed that there was no model yet, and exited with 0.

**Cause.** Only the built-in learner counted as waiting.

**Fix.** So does a command that has not made a model.

**Test.** `test_a_student_whose_command_has_never_run_is_not_done`.
