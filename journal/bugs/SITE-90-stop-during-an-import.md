# SITE-90. The agent survives a SIGTERM that comes while it loads ONNX Runtime

State: fixed.

**How it showed.** Found by an independent tester of the agent, who stopped it at random moments. It survived 4 signals of 209, said that the package "is not installed", and went on.

**Cause.** The signal's handler raises `SystemExit`. The extension turns whatever is raised during its initialisation into an `ImportError`, which the agent took for a problem of that turn.

**Fix.** If a failed import was caused by `SystemExit` or `KeyboardInterrupt`, that is raised again. Nobody else has attacked the fix.

**Cost.** None.

**Test.** `test_a_stop_during_an_import_is_not_taken_for_a_missing_package`. With real signals aimed at the import of ONNX Runtime, 55 of 189 were swallowed before the fix, and none of 206 after it.

**Tried on the real system.** An independent tester sent 165 SIGTERMs at random moments, and each stopped the agent.
