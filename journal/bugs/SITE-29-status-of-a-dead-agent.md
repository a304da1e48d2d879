# SITE-29. `status` exits with 0 for an agent that should be running and is not

State: fixed.

**How it showed.** A monitor that went by the exit code missed a dead agent.

**Cause.** Only the problems that the agent had recorded counted.

**Fix.** It is a problem if `run` has stopped, if no turn was ever finished, or if the last `run --once` was so long ago that its work is out of date.

**Test.** `test_status_fails_for_an_agent_that_should_be_running`, in python/tests/test_agent_status.py.

**An independent check** read the fix, and found nothing.
