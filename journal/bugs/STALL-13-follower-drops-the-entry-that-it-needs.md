# STALL-13. After a failover, a follower with a long log could stop a bare majority for good

State: fixed.

**How it showed.** Found in one of [the later runs](../stall-runs.md) of torture seed 550100018, at 122d618. Two nodes of five were away, the leader among them. The other three elected a leader, and gave no receipt until the run ended a minute later.
The two that had come back could not be readmitted without one. Nothing was lost.

**Cause.** A follower drops appends while its log is far longer than it should be and its machine is behind. But the machine is given only settled entries. A follower that knew of a commit which the new leader did not could settle it only after that leader had committed an entry of its own, and it dropped that very entry.
The run's logs do not say which append was dropped. The simulation of this case stops in the same way, with the same words on all three nodes. Torture keeps only 16 kB of log, and a real node would need 16 times the log that it keeps.

**Fix.** Only entries that the machine has been given count as its backlog. It gets through those without any further append.

**Cost.** While nothing can be settled, the log can grow until the leader stops serving, which takes 5 s.

**Test.** `TestAFollowerWithALongLogTakesTheEntryThatSettlesIt`.

**Tried on the real system.** An independent tester made 24 failovers to a bare majority under load, and receipts resumed within 1 s each time. It did not show that the stalling state was reached, so this rules out only regressions.
