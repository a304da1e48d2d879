# FILE-202, AUD-4. A busy host's stops passed for a quota

State: fixed.

**Found by** two independent checks, one of which met it in a flood test.

**How it showed.** A node that was stopped for 100 ms twice a second answered 65 of 300 reads a second. Release 0.3 answered all.

**Cause.** The node inferred a quota from late timers and little use of the processor. A lightly loaded guest of a busy host has both. It then went down to one thread, and rationed reads and handshakes.

**Fix.** The node reads its quota from its control groups, and slows itself only while it runs into one of under half a core. The guess is gone, with its count of stops, its reading of idle cores and page faults, and the state "strained".
The same scene now answers all 300, with a p99 of 105 ms.

We considered keeping a guess, by whether stops follow the process's own use. A rationed process uses less and is stopped less, so that evidence feeds on the verdict. We also considered deleting the starved mode, but [its cut of the in-flight limit](../starved-nodes.md#each-measures-own-gain) is worth over 2 s under a real quota.

**Cost.** A machine that its host holds to a fraction of a core, with no control group, no longer gets the starved mode. The lab's `starve` now shows a node its quota, as a container does, and `steal` shows it nothing.
The eight tests of starved nodes then had gaps of 1.4 to 4.1 s in one run each, as before.

**Tests.** `TestOnlyAProcessThatRunsIntoASmallQuotaRunsOnOneThread` and `TestTheQuotaIsTheSmallestOfAllGroupsAboveTheProcess`. Neither builds on the old code, where the check's own scene showed the bug.
