# AGENT-27. A stop just as a training started left it running

State: fixed.

**How it showed.** In CI, `test_a_training_that_outlives_its_agent_has_no_checkpoint_uploaded` once waited two minutes for the command to end.

**Cause.** SIGTERM raised its exception inside `Popen`, after the command had started and before the agent knew its id.

**Fix.** SIGTERM and Ctrl-C are put off until the command's end has been arranged.

**Test.** `test_an_agent_that_is_stopped_just_as_a_training_starts_ends_it` forces the race.
