# KNOWN-A24. Losing one zone while its vote moves stops the whole cluster

State: fixed.

**How it showed.** In the simulation, a zone lost power after each step of `logitx node remove` on its voter. After one of those steps the two other zones gave no receipt until it was back. Nothing was lost, and the window is normally two commits long.

**Cause.** Between the promotion of the new voter and the dismissal of the old one, that zone had two of four votes. No order of single changes helps, since three voters become two or four, and one zone then has half.

**Fix.** A membership in which one zone has two voters is now joint, in Raft's sense: a decision needs a majority with the old voter and a majority with the new. The other zones are both.
The leader's next membership is always the dismissal, which waits for nothing, since every quorum before it is a quorum after it. So no ticket is committed while the membership is joint, and the fence's argument for readmission is unchanged.
A roll call already asked both voters. Deposits and the settling of commits still count a majority of all the voters, which is always a joint quorum too. A leader hands over before its own vote begins to move.

`logitx node replace` of a voter is not changed. The old machine is out at once, so the cluster survives one failure fewer until the new one votes, as the command's help and `status` say. Losing that same zone stops nothing.

**Why it is taken to be safe.** The Spin model has the joint quorum, with either zone losing all of its disks, and with the first leader inside or outside the zone that moves. Five such checks, of 1.6 to 3.3 million states each, find no error,
and the model does find one if either majority is enough, or if the fence is taken out. The three in which any node may also reboot leave tickets out; with them, one ran out of its 6 GB after 34 million states, having found nothing.
The model has one fixed membership, so the two changes themselves are checked by the simulation. Its new runs strike only while a vote moves, with random splits and the loss of whole zones among the faults.
Of 3,000 seeds none failed. With the joint step left out, so that the vote moved in one change, 5 of 900 failed, by lost entries, two leaders or a fork.

**Cost.** A vote now waits to move while another zone's voter is being replaced. A log with a move in it would be misread by an earlier release.

**Test.** `TestTheOtherZonesGoOnIfAZoneIsLostWhileItsVoteMoves`, which now also wipes the zone, moves the leader's vote, loses another zone, has five zones, and demands that all come back. `TestRandomFaultsWhileVotesMove` is new.
The other random runs with zones used to spare the second disk of a zone whose vote might move, and no longer do.
