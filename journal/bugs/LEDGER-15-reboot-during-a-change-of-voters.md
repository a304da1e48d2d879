# LEDGER-15. A clean reboot beside a dead node stopped the cluster for good, if the voters were just about to change

State: fixed.

**How it showed.** An independent check found it by reading, and showed it in the simulation. One voter of three is dead, and a new node is catching up or a zone's vote is moving. A second voter reboots cleanly.
When it is back, the cluster waits for the dead node, and only an override gets it out. Nothing is lost.

**Cause.** The leader goes on for 0.7 s after it has lost its majority, and logged the change of voters in that time. No voter confirms a deposit while its log has a later change of voters, and the change could not be committed without the node that had made the deposit.

**The first fix.** A leader begins no change of voters unless those that it hears, and that are not shutting down, are a majority both before and after it. A node that shuts down waits for up to 1.5 s until its leader has heard of the shutdown.
At first it also waited so long for a change that was under way.

**Cost.** A clean shutdown can take a round trip to the leader longer.

**Test.** `TestACleanRebootWhileTheVoteOfADeadNodeMoves`, `TestACleanRebootJustBeforeAPromotionBesideADeadNode` and `TestACleanRebootAroundAPromotionBesideDeadNodes`, which also has five nodes, distant ones, and a leader that reboots.
All three fail without the fix. The last two passed 100 seeds with it.

**An independent attack** found that the first fix counted only the old voters, so the removal of a living node still brought the wait about (`TestACleanRebootWhileALivingVoterIsTakenOutBesideADeadNode`).
It also found that no test needed the wait of the node that shuts down. `TestACleanRebootJustAfterAPromotionBesideDeadNodes` does.

## A change that takes longer than the shutdown

**How it showed.** Found by a reading of the first fix. With a sync of 1.7 s on one node, the change was still under way after 1.5 s, and the simulation stopped for good as before: with three nodes, with five, and with zones.

**Cause.** The root was the rule that no voter confirms across a change of voters. It is stricter than safety needs.

**Fix.** A voter now confirms if its log ends with one change of voters that is not yet committed. Whatever is committed after that change needs a majority of the new voters, and that has a node in common with a majority of the old ones.
If the change has been committed, the returning node learns the new membership, sees that its ticket there is still the one from its deposit, and asks the new voters.
The old rule also made sure that every roll call asks the holder. So that is now demanded by itself: nobody confirms once the holder's removal is in its log, and a node takes no offer from such a voter.
The returning node now holds its own log to the same rule, which it did not before. It no longer waits for a change to finish.

**Cost.** A deposit names its holder, and the request for confirmations and its answer have changed their form, within the unreleased peer protocol `logitx-3`. The Spin model has no changes of voters, so the new rule rests on the argument above and on the simulation.

**Test.** `TestACleanRebootDuringASlowChangeOfVotersBesideDeadNodes`, `TestACleanRebootDuringASlowRemovalBesideADeadNode` and `TestACleanRebootDuringASlowMoveOfAVoteBesideADeadZone` fail without the fix.
The first two also fail if the node does not turn to the new voters, and the last two if it takes the offer of a voter that is being removed. `TestAfterAChangeOfVotersTheNewOnesMustConfirm` has what must still be refused.
In `TestWhatAVoterConfirms` the case of one pending change of voters is now confirmed, and four cases around it are new.

**Tried on the real system.** An independent tester rebooted a node cleanly during a slow promotion beside a dead one. Receipts came within 1 s in 4 of 4 runs, where the old code stalled in 3 of 3. A restored image was refused across additions, a removal and a replacement, while true deposits were confirmed. Zones were not tried on real processes.
