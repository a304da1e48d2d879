# OUT-12. A hang-up signal ended a node with no word in its log

State: fixed.

**How it showed.** Independent testers twice saw a node's process end with nothing in its log, in scripts that pause nodes. No exit status had been recorded, so we cannot prove that those two had this cause.
A script reproduces the symptom: it starts three nodes in one process group, pauses one, and exits. The paused node died of SIGHUP, and its log ended with an ordinary line.

**Cause.** The kernel sends SIGHUP to a process group that loses its parent while a member is paused, and also when a terminal closes. `logitx serve` did not handle that signal. Nothing is lost by such an end, which is a crash like any other.

**Fix.** SIGHUP stops a node cleanly, as SIGTERM does, unless the node was started with that signal ignored, as under `nohup`. After SIGHUP, SIGINT or SIGTERM the node logs `stopped`, with the signal as its `reason`.
Under the same script the paused node now exits with status 0 and says why.

**Cost.** None.

**Test.** `TestAHangUpStopsANodeCleanlyAndItSaysWhy` and `TestANodeUnderNohupIgnoresAHangUp`.

**Tried on the real system.** An independent tester sent 12 hang-ups under load, and no receipt was lost.
