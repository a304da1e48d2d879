# RULE-11. The commands about nodes did not keep trying for `--timeout`

State: fixed.

**How it showed.** While no node was listening, `node add`, `replace`, `remove` and `override` failed within 0.1 s, whatever the flag said.

**Cause.** Each began with a single request for the status.

**Fix.** They repeat that request until a node answers or the time is over.

**Test.** `TestCommandsAboutNodesKeepTryingForTheirTimeout`.

An independent check read the fix and found nothing.
