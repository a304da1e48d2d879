# TEST-11. No simulation noticed if a node's preference among holders was taken out

State: fixed. The product has not changed.

**How it showed.** Found by an independent tester of [TEST-9](TEST-9-reboot-simulations-on-other-seeds.md)'s fix, who took `awaitsBetterHolder` out and saw every simulation pass.

**Cause.** In the test of [OUT-1](OUT-1-marker-left-with-a-half-deaf-node.md) the healthy node was the leader. A follower that shuts down waits for its leader's offer in any case, which hid the preference.

**Fix.** A second test plays the same scene with the leader as the node that reboots. The first is unchanged.

**Test.** `TestALeadersCleanRebootBesideANodeThatLosesLargePacketsIsNoOutage` passes on seeds 1 to 300. Without the preference, both of its cases fail on seed 1.
