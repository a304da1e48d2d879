# SITE-26. SIGTERM is swallowed while a Python model loads, and a model's `sys.exit()` passes for success

State: fixed.

**How it showed.** An agent that was told to stop logged that it could not load the model, and ran on. A function that called `sys.exit()` made `run --once` exit with 0 and no receipt.

**Cause.** The agent and the function shared one process, in which `SystemExit` could come from either.

**Fix.** The function has a process of its own (SITE-1). Its exit is a failure of the model, and the agent never catches its own.

**Test.** `test_sigterm_stops_an_agent_that_is_loading_its_model` and `test_a_model_that_calls_exit_does_not_pass_for_a_finished_turn`, in python/tests/test_agent_models.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check ran models that call `sys.exit(0)` or `os._exit(0)` as they load, or `os._exit(0)` as they predict, and sent SIGTERM during a prediction and during the loading of a model that ignores it. The agent never exited with 0, it stopped at each signal, and the process of the model that ignored it was gone.
