# STALL-18. A rebooted node that a majority needs can refuse for over 3 s while it replays its log

State: fixed, but for a crash of a node whose state is large.

**How it showed.** Found by the repeat of [the ninth check](../ninth-check.md), in the runs disk3 and slow3. One node was dead or starved, and a second rebooted cleanly. It answered `catching_up` until 3.1 and 3.2 s after its start.
Nothing was lost. The 4.42 s of the run zones5, at 9715da8, came in the same scene.

**Cause.** The logs show a leader, and the marker back, within 0.9 s. The node then took 2.2 and 2.8 s more to apply the 11,000 and 14,000 entries since its state was last saved.
Three nodes and the load shared two or three cores.

**Fix.** A node that is asked to stop saves its state. A running node saves it once applying entries has taken a second.
Sixteen saves cause a rewrite of all slots, so at first they were 10 s apart, and a crash on busy cores still left over 3 s of log. The gap is now a second for each 64 MiB of state, up to 10 s.

**Cost.** A node that spends over a tenth of its time on applying saves a small state more often: up to ten times as often.

**What stays open.** From about 200 MB of state, a node that crashes while it does little but apply can still need over 3 s for its log.

**Test.** `TestAnswersResumeInTimeAfterARebootWithASlowReplay`. `TestASmallStateIsSavedAfterEachSecondOfApplying` has the periodic save.

**An attempt** capped the gap at 1 s. Each build ran one node beside its load, both at once on five cores, with 3.2 million live receipts and a state of 175 MB. It was killed three times under load, and then stopped cleanly.

| the gap | until it answered after each kill, in s | after the clean stop |
| --- | --- | --- |
| 2 s, as it is | 2.7, 3.8, 4.3 | 3.7 |
| 1 s | 2.9, 3.6, 4.4 | 4.0 |

So at that size the start itself takes over 3 s on such cores, with no log to apply, and more saves gained nothing. The change was left out. A state of 640 MB, where the gap is 10 s, was not run.
