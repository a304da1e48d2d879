# REC-19. A checkpoint that was written during a trial passed for noise

State: fixed.

**How it showed.** In an independent check of the agent's fixes, a function read its weights at every call, and a trainer wrote them during the repeats. Later weights were then never noticed, and the site stayed stale.

**Cause.** Any difference between repeats was saved as the function's noise.

**Fix.** It counts only if an earlier answer comes back, or the answers change more than five times. A trainer that wrote so often, or a function that also jittered, still misled that.
So noise now excuses a gap only in the process that has shown it. The next turn measures it afresh, and notices the weights. A function that has seemed noisy is given 120 repeats to show it, in place of 24.

**Cost.** A noisy function predicts the trial's items at least six more times in each turn.

**Test.** `test_a_checkpoint_that_is_written_during_the_trial_is_no_noise` and `test_a_checkpoint_that_keeps_changing_during_a_trial_hides_no_later_weights`.
