# SITE-22. A first validation set that is called `initial` stops the uploads of agents enrolled before it

State: fixed.

**How it showed.** An exchange with no validation set was given one under that name. Its agents then uploaded nothing, and gave wrong advice.

**Cause.** `"initial"` was also the default of `validation_set`, so the client took it for a caller who had named no set.

**Fix.** The default is `None`. A name that the caller gives is passed on, and the cluster judges it.

**Test.** `test_a_first_validation_set_that_is_called_initial_does_not_stop_the_uploads`, in python/tests/test_agent.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check gave the exchange of a running agent with the built-in learner a first validation set called `initial`, and then another with a different name and size. After each, the agent uploaded a new revision and had it scored, without a restart.
