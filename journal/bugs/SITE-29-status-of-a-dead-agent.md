# SITE-29. `status` exits with 0 for an agent that should be running and is not

State: fixed.

**How it showed.** A monitor that went by the exit code missed a dead agent.

**Cause.** Only the problems that the agent had recorded counted.

**Fix.** It is a problem if `run` has stopped, if no turn was ever finished, or if the last `run --once` was so long ago that its work is out of date.

**Test.** `test_status_fails_for_an_agent_that_should_be_running`, in python/tests/test_agent_status.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check stopped a service by SIGTERM, ran `check`, and then damaged and deleted its record, and `status` exited with 1 each time. It found that `status` exited with 0 for a site that uses `run --once` if the record dated its last turn a year ahead, as after the clock is put back. That is fixed as [SITE-56](SITE-56-status-after-the-clock-went-back.md).
