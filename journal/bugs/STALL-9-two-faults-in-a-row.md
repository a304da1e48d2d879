# STALL-9. Starved nodes whose leader then loses its large packets make a site wait 3.3 s

State: open.

**How it showed.** Seed 330109013 failed 2 runs of 8 after the other fixes of stalls, and its test failed once more, each time with 3.3 s.

**Cause.** All nodes have 0.15 cores, and a site leaves its node for the leader. The leader loses its large packets 1.5 s after the first fault, and no election ends in the next 1.8 s. Neither fault by itself has lasted 3 s.

**Fix.** None has been tried. It has not been shown that the limit cannot be met.

**Test.** `TestOpenStallOfStarvedNodesWhoseLeaderLosesLargePackets`. It is expected to fail at times.
