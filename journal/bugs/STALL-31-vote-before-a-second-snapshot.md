# STALL-31. A new node got its vote while it needed another snapshot

State: fixed.

**Found by** torture's seed 10000870084, in [an independent check of release 0.2](../check-of-release-0.2.md).

**How it showed.** A cluster of one grew over narrow links, and a site waited 3.9 s. Three more runs had 1.6 to 2.1 s, each from the moment when the second node had caught up.

**Cause.** Its snapshot took 8 s, in which the leader trimmed its log beyond that snapshot. The node then had every payload from before its admission, and so got its vote. Both nodes were now needed, and no entry could commit until a second snapshot had arrived.

**Fix.** A member gets its vote only once its log reaches the beginning of the leader's. Two runs then had gaps of 0.14 and 0.17 s. A first try put that condition on only one of the three ways to a vote, and changed nothing.

**Cost.** A node whose every snapshot outlasts the log gets no vote until the load eases. With that seed's log of 16 kB, it came about 6 s later. A real log is kept up to 512 MiB or more.

**Test.** `TestANewNodeGetsNoVoteWhileItNeedsAnotherSnapshot`, in the simulation.
