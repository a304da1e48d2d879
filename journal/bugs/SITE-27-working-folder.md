# SITE-27. A Python model that passes `check` fails under the service

State: fixed.

**How it showed.** A function that opened `"w.npy"` failed on every item once systemd ran the agent.

**Cause.** The function ran in whatever folder the agent was started in, which under systemd is `/`.

**Fix.** The function's process runs in the settings' folder, as a training command does. Units that are already installed need no change.

**Test.** `test_a_function_finds_its_weights_when_the_service_runs_it`, in python/tests/test_agent_models.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check ran a function from a subfolder, whose helper loads weights by a relative name, from `/` and from a folder with other weights of that name, with a nearly empty environment and with spaces and `%` in the path. The weights beside the settings were used each time, and a change to them was noticed.
