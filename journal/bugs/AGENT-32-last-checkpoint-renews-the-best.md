# AGENT-32. A last checkpoint keeps stale weights fresh

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** Each training rewrote `last.npy`. The weights that predicted never changed, and were 0 generations old at every turn.

**Cause.** A training that changed any known file gave the function a new date, whatever it predicted.

**Fix.** That now holds only for a file that the settings list under `files`, and for a function whose noise is so large that it could hide a real training, and whose known weights have changed.

**Test.** `test_a_last_checkpoint_does_not_renew_the_best_one`, and `test_noise_hides_no_training_of_weights_that_the_agent_knows`.
