# TEST-9. Two simulations of a reboot failed on seeds that CI does not run

State: fixed. Both faults were in the simulation, and the product has not changed.

**How it showed.** Found by running more seeds. `TestARebootWaitsIfTheHolderHasRestarted` answered where it should have waited on seeds 26, 134 and 154.
`TestACleanRebootBesideANodeThatLosesLargePacketsIsNoOutage` took over 3 s on seeds 42, 61, 101 and 143.

**Cause of the first.** Simulated messages outlive both ends, and the script restarted the holder in no time. A repetition of the deposit that was still on its way reached the holder's next process, which so had not forgotten the marker.
It was right to return it. Reports keep their order, so no process of the holder can have heard a later process of the node before that repetition.

**Cause of the second.** The rebooted node lacked an upload. The simulated repair asks a member drawn at random, itself and dead ones included, at random times, so no limit on its wait holds for every seed.
A real node asks its peers in turn, and goes on to the next after a second of silence.

**Fix.** The first script drops what is on its way to the holder, as the death of a real connection does. The second has the simulated repair ask in turn, a second apart.
Their demands and limits are the same, and both pass on seeds 1 to 300.

**Test.** `TestADepositThatReachesARestartedHolderIsReturnedOnlyOnce` stages the late repetition on purpose, and shows that the image from the shutdown is still refused.

**Tried on the real system.** An independent tester agreed that both tests were wrong and are as strict as before, and saw planted faults fail them. It found an older gap: no simulation notices if a node's preference among holders is taken out.
