# LEDGER-15. A clean reboot beside a dead node stopped the cluster for good, if the voters were just about to change

State: fixed.

**How it showed.** An independent check found it by reading, and showed it in the simulation. One voter of three is dead, and a new node is catching up or a zone's vote is moving. A second voter reboots cleanly.
When it is back, the cluster waits for the dead node, and only an override gets it out. Nothing is lost.

**Cause.** The leader goes on for 0.7 s after it has lost its majority, and logged the change of voters in that time. No voter confirms a deposit while its log has a later change of voters, and the change could not be committed without the node that had made the deposit.

**Fix.** A leader begins no change of voters unless those that it hears, and that are not shutting down, are a majority both before and after it. A node that shuts down goes on acknowledging entries until its leader has heard of the shutdown, and neither of them has a change under way.
What a voter confirms is unchanged, and so is the argument that it is safe.

**Cost.** A clean shutdown can take a round trip to the leader longer, or up to 1.5 s while a change is under way. After that the node deposits its marker all the same, since it would otherwise have none.
So disks that take longer than that over the change can still bring the wait about.

**Test.** `TestACleanRebootWhileTheVoteOfADeadNodeMoves`, `TestACleanRebootJustBeforeAPromotionBesideADeadNode` and `TestACleanRebootAroundAPromotionBesideDeadNodes`, which also has five nodes, distant ones, and a leader that reboots.
All three fail without the fix. The last two passed 100 seeds with it.

**An independent attack** found that the first fix counted only the old voters, so the removal of a living node still brought the wait about (`TestACleanRebootWhileALivingVoterIsTakenOutBesideADeadNode`).
It also found that no test needed the wait of the node that shuts down. `TestACleanRebootJustAfterAPromotionBesideDeadNodes` does.
