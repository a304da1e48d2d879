# STALL-14. A leader kept the lead although the majority that it reached could not write

State: fixed by [one rule of fitness](../who-leads.md). The tests below that were expected to fail now pass. The rest of this file describes the rules that it replaced.

**How it showed.** Found by an independent tester of the ledger. The leader of three had a disk that was full to the last byte, and had lost its link to one follower. The two healthy nodes gave no receipt in 30 s, in 3 runs of 3.
Five nodes did the same when the leader was cut from two and a third's disk hung. Killing the leader ended each outage. Nothing was lost.

**Cause.** A majority still answered the leader's heartbeats, so those followers stayed loyal. A leader whose entries had arrived took it that any other would wait for the same disks, which is false if it does not reach every voter.

**Fix.** A leader that commits nothing, with entries waiting, steps down in two cases. An election needs a majority of disks that can write, so the next leader has those.

1. After 2 s, if it does not hear enough other voters to form a majority without it, while a follower says that it does.
2. After 10 s, if it hears that many, but another voter is silent or one is fenced.

Both hold only once a leader has committed in its term, and both times grow by twice what that first commit took, up to 20 s more. So the lead does not move again and again when every disk is slow.
A leader that meets these faults between its election and its first commit still keeps the lead. So does one that hears every voter, none of them fenced.

Each case must also have lasted for half of its time. An independent tester found that without this a leader gave up just as the voter that it was waiting for came back,
so that a clean reboot beside a full disk cost an election and up to 4.8 s. `TestALeaderStaysWhenTheVoterThatItWaitsForComesBack` shows that.

A first version waited 2 s in both cases. In the simulation, five nodes with one dead and syncs of 1.5 s then held a needless election, which took 18 s.

**Cost.** If commits stall for 10 s beside a fenced voter, or beside a dead one of five, there is one election that may not have been needed.
The wait exceeds 3 s in the second case, and in the first if the vote splits, as it did on 1 simulated seed of 30.

**Test.** `TestALeaderThatCannotWriteGivesWayToAFollowerThatItCannotHear`, `TestALeaderWhoseOnlyMajorityHasAHungDiskGivesWay`, `TestALeaderOfFiveThatLosesOneLinkBesideTwoHungDisksGivesWay` and `TestTheLeaderStaysIfEveryDiskIsSlowBesideADeadNode`.
`TestALeaderOfFiveThatLosesOneLinkBesideTwoHungDisksGivesWayInTime` and `TestANewLeaderWhoseOnlyMajorityHasAHungDiskGivesWay` are expected to fail.
The tester's script now shows longest gaps of 2.1 s with three nodes and 2.6 s with five, in one run each.

**Tried on the real system.** An independent tester saw the first scenes hold. With all disks hung or full there were one or two new terms for each outage, and disks that were all slow caused no election.
After the mends, a second tester saw clean reboots resume within 0.5 s with no election, and stuck leaders still resign, with gaps of 2.3 and 2.5 s.
