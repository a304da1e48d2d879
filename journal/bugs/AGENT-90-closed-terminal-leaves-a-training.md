# AGENT-90. A closed terminal left the training running

State: fixed.

**Found by** a reading of the fix.

**How it showed.** After SIGHUP the agent had gone, and its command ran on and kept any later training from starting.

**Cause.** The command has a session of its own, and the agent did not handle that signal.

**Fix.** SIGHUP stops the agent as SIGTERM does, unless it was ignored at the start, as under `nohup`.

**Test.** `test_a_closed_terminal_ends_the_training_with_its_agent_except_under_nohup`.
