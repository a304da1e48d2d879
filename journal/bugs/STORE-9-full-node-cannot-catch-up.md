# STORE-9. A rebooted node whose disk is quite full cannot catch up on a long log

State: partly fixed, and the rest is a limit.

**How it showed.** Found by an independent tester of [STORE-8](STORE-8-replay-frees-a-needed-copy.md)'s fix, which caused it. Another program had filled a node's disk, ballast included, and left 2 MB.
The node had missed 43 MB of log. After a reboot it stalled with 85 MB of erased uploads on its disk, in 2 runs of 2, where the code before that fix freed them. The other nodes served, and nothing was lost.
Backlogs of 3 to 15 MB recovered, but for one run on a link that stayed slow. With the ballast left to the node, 43 MB only just fitted.

**Cause.** A node that is not sound frees nothing until it has applied what the first leader that it heard had committed. One that cannot write its log applies only the entries that are in flight.

**Why STORE-8's fix stays.** Without it a node can delete the last good copy of an upload, which is worse than this wait.

**Attempts.** Two ways were not safe.

1. Freeing erased payloads during the replay. We took the hold out, and the test of this bug passed. But a site that is admitted again can upload the same content, and the replay then freed the copy that a later entry used.
   Until that entry the two replays are alike, so the node cannot tell them apart by itself.
2. Freeing once every other node reports that it lacks nothing. This was judged by reading, and not built. A node reports that for as long as nothing has read its damaged copy, so STORE-8's own scene could lose its receipt again.

**Fix.** While such a node cannot write its log, it asks the others about the payloads that look dead to it, and frees those that they do not use either.
A peer answers only between two read barriers, and only for its own partitions, so with zones the answers must cover them all. The node heeds no answer until the ledger's clock is 10 s past the first, since a record may rely for that long on what its earlier process said.

The scene was played again on three processes, with 41 MB of log, 430 MB of erased uploads, and 2 MB left of a tmpfs of 1 GB. The code before the fix had freed nothing after 45 s. With it, the node freed them after 12 s, and served within 15 s. So did one of six nodes in three zones. Each is one run.

**Cost.** A new service between the nodes, `payloads/needs/1`. It needs no level: a node of an earlier release gives no answer.

**Its limits** are those of any node whose disk is quite full, and which so counts as failed. It learns only of what ended in the first 32 MiB of the log that it has missed, and of nothing if it needs a snapshot. With no room to copy, it frees only files that are wholly dead.

**Test.** `TestANodeThatCannotCatchUpFreesAnErasedPayloadAndKeepsOneThatIsUsedAgain` fails without the fix, and also if the node ignores the answers.
`TestAReplayKeepsAnErasedPayloadThatALaterEntryUsesAgain` fails under the first attempt.
