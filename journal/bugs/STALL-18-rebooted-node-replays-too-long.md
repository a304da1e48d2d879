# STALL-18. A rebooted node that a majority needs can refuse for over 3 s while it replays its log

State: fixed for a clean stop, and bounded for a crash.

**How it showed.** Found by the repeat of [the ninth check](../ninth-check.md), in the runs disk3 and slow3. One node was dead or starved, and a second rebooted cleanly. It answered `catching_up` until 3.1 and 3.2 s after its start.
Nothing was lost. The 4.42 s of the run zones5, at 9715da8, came in the same scene.

**Cause.** The logs show a leader, and the marker back, within 0.9 s. The node then took 2.2 and 2.8 s more to apply the 11,000 and 14,000 entries since its state was last saved.
Three nodes and the load shared two or three cores.

**Fix.** A node that is asked to stop saves its state. A running node saves it once applying entries has taken a second, but at most every 10 s, since sixteen saves cause a rewrite of all slots.
So a node that crashes while it spends a third of its time on applying can still need over 3 s.

**Test.** `TestAnswersResumeInTimeAfterARebootWithASlowReplay`. The periodic save has no test of its own.
