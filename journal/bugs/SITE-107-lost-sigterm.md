# SITE-107: the agent can ignore a request to stop

**Found** when a run of the suite hung in `test_a_rollback_lasts_until_it_is_resumed`. The agent's log had `SystemExit: 143` inside a temporary file's `__del__`, and the agent ran on.

**Cause.** The handler of SIGTERM raises an exception wherever the program is, and Python drops one that is raised in a finalizer.

**Fix.** The hook for such exceptions sends the signal again after 0.1 s. It needs a timer, since a signal that was raised in the hook would be dropped too.

**Test.** `test_a_sigterm_that_comes_during_a_finalizer_still_ends_the_agent`.
