# OUT-4. A leader that is paused again and again can keep the lead, and receipts stop for 3.6 s

State: partly fixed.

**How it showed.** In 1 of 21 scenes of an independent check, the leader of three was paused for 0.4 to 0.8 s at a time, with 20 ms between. It called itself slow after 1 s, and gave up the lead only 3.9 s later.

**Cause.** Its half second for handing over was counted in ticks, and it had one tick for each pause. With only that mended, two runs of seven still had 3.6 and 3.9 s, and traces showed two more causes.

- Entries that arrived just after its word that it had stepped down made the followers wait out its silence, which took 0.9 s.
- It answered a lookup that had begun before its verdict without the advice to leave, so the site gave it 1.5 s more.

**Fix.** Skipped ticks count towards that half second. Followers ignore a leader that has said that it has stepped down from its term. An answer carries the advice if the node is slow by the time that it is sent.
With pauses of 0.4 to 0.64 s of the one node, ten runs then had gaps of 1.2 to 2.6 s. With pauses of 0.4 to 0.8 s of whichever node leads, five runs had 1.0 to 1.8 s.

**Second fix.** A pause counted for 175 ms of the 360 that a verdict needs, so it took three. Two in a row now suffice. In two runs of each schedule on six cores, the stuttering leader's gaps fell from 2.2 and 1.8 s to 1.5 and 1.1 s,
and the other's from 1.6 and 1.1 s to 1.0 s. `TestTwoPausesInARowMakeANodeSlowAndOneDoesNot` shows the rule.

**What stays open.** One pause must not be enough, and the step down takes one more after the verdict. So three pauses can pass before a site moves. Four runs are too few to show that this always keeps within 3 s.

**Cost.** A slow leader that has just been paused for half a second steps down at once, so there is an election where a handover might have worked.

**Test.** `TestASlowLeaderThatIsPausedAgainAndAgainGivesUpTheLeadByTheClock`, `TestFollowersDoNotWaitForALeaderThatStepsDownAndIsPaused` and `TestAnAnswerSaysThatTheNodeHasTurnedSlowSinceTheRequestCame`.
`TestOpenStallOfALeaderThatStutters` is the schedule that showed the 3.6 and 3.9 s. It may still fail, as may `TestOpenStallOfALeaderThatIsPausedAgainAndAgain`, which is unchanged.
Each passed five more runs of five. They stay marked only because of the arithmetic above.

**Independent check.** It found nothing, and saw the tests fail with the fix taken out.

**After the second fix of [STALL-3](STALL-3-reads-on-a-narrow-link.md).** With up to three runs on four cores, the stuttering leader gave gaps of 1.3 and 2.0 s. Repeated pauses gave 2.1 s, and **3.4 s** beside a build.

**A trace after the second fix of [STALL-9](STALL-9-two-faults-in-a-row.md).** The stuttering leader called itself slow after two pauses and 0.9 s, and stepped down after a third, at 1.4 s. The election took 0.3 s, and the site's wait for late answers 0.3 s more.
In another run a site sent to the old leader again, and lost a second there. Four runs had gaps of 1.6 to 2.3 s, and two with repeated pauses 1.1 and 1.5 s. No further change was tried, since no run broke the limit.

**A further attempt** had a slow leader step down at its verdict, with no try at a handover. In five runs of each build, side by side on five shared cores, the stuttering leader's gaps were 1.4 to 1.5 s with that, and 1.1 to 2.1 s without.
It was left out. No run broke the limit either way, and every leader that is slow for another reason would get an election in place of its handover.

**In [virtual time](../virtual-time.md).** Both schedules gave at most 1.6 s, and must now keep the limit: `TestVirtualReceiptsGoOnWhileTheLeaderStutters` and `TestVirtualReceiptsGoOnWhileEachLeaderIsPausedAgainAndAgain`.
With 100 ms between the nodes, a leader that stutters costs 2.0 to 3.5 s. No length of pause broke the limit every time, nor did 24 bouts in one run, so `TestVirtualOpenStallOfADistantLeaderThatStutters` may pass.
