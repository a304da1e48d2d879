# STORE-9. A rebooted node whose disk is quite full cannot catch up on a long log

State: open.

**How it showed.** Found by an independent tester of [STORE-8](STORE-8-replay-frees-a-needed-copy.md)'s fix, which caused it. Another program had filled a node's disk, ballast included, and left 2 MB.
The node had missed 43 MB of log. After a reboot it stalled with 85 MB of erased uploads on its disk, in 2 runs of 2, where the code before that fix freed them. The other nodes served, and nothing was lost.
Backlogs of 3 to 15 MB recovered, but for one run on a link that stayed slow. With the ballast left to the node, 43 MB only just fitted.

**Cause.** A node that is not sound frees nothing until it has applied what the first leader that it heard had committed. One that cannot write its log applies only the entries that are in flight.

**Why STORE-8's fix stays.** Without it a node can delete the last good copy of an upload, which is worse than this wait.

**Attempts.** Neither of two ways is safe, so the wait stays.

1. Freeing erased payloads during the replay. We took the hold out, and the test of this bug passed. But a site that is admitted again can upload the same content, and the replay then freed the copy that a later entry used.
   Until that entry the two replays are alike, so the node cannot tell them apart by itself.
2. Freeing once every other node reports that it lacks nothing. This was judged by reading, and not built. A node reports that for as long as nothing has read its damaged copy, so STORE-8's own scene could lose its receipt again.

A safe fix would ask a node that has caught up, payload by payload, whether a receipt still uses it. That needs a new message between the nodes, and a store that frees chosen payloads.

**Test.** `TestAMachineThatCannotCatchUpFreesAnErasedPayload` is expected to fail. It shows the hold on freeing, and not the whole scene.
`TestAReplayKeepsAnErasedPayloadThatALaterEntryUsesAgain` passes, and fails under the first attempt.
