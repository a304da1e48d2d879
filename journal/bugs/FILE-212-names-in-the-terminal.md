# FILE-212. A case's name steered the terminal

State: fixed.

**Found by** an independent check.

**How it showed.** `check`, `run` and `status` printed its codes.

**Cause.** Only `predict` and `card` escaped their text.

**Fix.** The command line escapes all that it prints or logs.

**Test.** `test_a_cases_name_does_not_steer_the_terminal`.

**Cost.** None.
