# REC-19. A checkpoint that was written during a trial passed for noise

State: fixed.

**How it showed.** In an independent check of the agent's fixes, a function read its weights at every call, and a trainer wrote them during the repeats. Later weights were then never noticed, and the site stayed stale.

**Cause.** Any difference between repeats was saved as the function's noise.

**Fix.** It counts only if an earlier answer comes back, or the answers change more than five times. By a reading, a trainer that writes so often, or a function that also jitters at every call, can still mislead it.

**Test.** `test_a_checkpoint_that_is_written_during_the_trial_is_no_noise`.
