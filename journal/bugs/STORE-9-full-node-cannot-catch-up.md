# STORE-9. A rebooted node whose disk is quite full cannot catch up on a long log

State: open.

**How it showed.** Found by an independent tester of [STORE-8](STORE-8-replay-frees-a-needed-copy.md)'s fix, which caused it. Another program had filled a node's disk, ballast included, and left 2 MB.
The node had missed 43 MB of log. After a reboot it stalled with 85 MB of erased uploads on its disk, in 2 runs of 2, where the code before that fix freed them. The other nodes served, and nothing was lost.
Backlogs of 3 to 15 MB recovered, but for one run on a link that stayed slow. With the ballast left to the node, 43 MB only just fitted.

**Cause.** A node that is not sound frees nothing until it has applied what the first leader that it heard had committed. One that cannot write its log applies only the entries that are in flight.

**Why STORE-8's fix stays.** Without it a node can delete the last good copy of an upload, which is worse than this wait.

**Fix.** None has been tried. A node could perhaps free space at once when every other node reports that it lacks nothing.

**Test.** `TestAMachineThatCannotCatchUpFreesAnErasedPayload` is expected to fail. It shows the hold on freeing, and not the whole scene.
