# FILE-204. The installer reported success for an agent that could not start

State: fixed.

**Found by** an independent check.

**How it showed.** Below x86-64-v2, numpy failed and the script exited with 0.

**Cause.** The agent was run inside the argument of `echo`.

**Fix.** The installer first unpacks numpy apart and imports it, which is truer than a list of the processor's flags. It also fails if `--version` does.

**Test.** `test_the_installer_succeeds_only_if_the_agent_starts`.

**Cost.** numpy is unpacked twice.
