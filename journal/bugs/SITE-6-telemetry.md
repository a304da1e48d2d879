# SITE-6. An agent that is installed as the guide says sends telemetry to Microsoft

State: fixed.

**How it showed.** About 10 s after its start, the agent asked its proxy for a connection to Microsoft's collector of events. The event had a lasting device id and facts about the machine, and no patient data.

**Cause.** Recent Linux builds of ONNX Runtime have telemetry on by default.

**Fix.** The agent sets `ORT_DISABLE_TELEMETRY` before anything loads the runtime, and its functions and training commands inherit that. It also calls the runtime's own switch, which is the one for Windows; that was not tried there. The tests set the variable too.

**Test.** `test_the_agent_calls_nobody_but_the_nodes_and_the_archives`, in python/tests/test_agent_privacy.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check ran `check` and `run --once` under strace, with `ORT_DISABLE_TELEMETRY=0` in the environment and a function and a training command that each kept a session of ONNX Runtime open for 25 s. Neither connected beyond loopback or wrote to the home folder, whereas the same script without the agent tried a name server and wrote a device id.
