# API-7. An open export goes on giving uploads to a token that has been replaced

State: fixed.

**How it showed.** Found by an independent tester of the API. An export of four shards was opened, and `logitx admin rotate` was run. The old token still got all 800 uploads, 57 MB, with the final checksum. A backup finished the shard that was under way.

**Cause.** An export tested its token only as it blended a shard, which it does four shards ahead of what it writes. A backup tested it between shards.

**Fix.** Each time before parts leave its buffer, the node waits until it has all that the cluster has committed, and then tests the token. If that fails, it drops those parts.
An earlier fix waited only four times a second, so a node that had just been cut off went on for a quarter of a second. The guide had been reworded to allow that, and has its promise back.

**Cost.** One round of the ledger for each buffer. That has 256 KiB, and grows to 4 MiB while the rounds take more time than the parts and their reader do.
With three nodes on one machine, an export or a backup of 140 MB takes 1.8 s, where it took 0.8 s. At a node that is 400 ms from the others, 46 MB take 7.2 s, where they took 3.4 s.
What the node had begun to write to the connection is still delivered.
An export or a backup now pauses during an election, and ends if its node has had no majority for 8 s; the command then starts afresh at another node.

**Test.** `TestAReplacedTokenGetsNoFurtherUploadOfTheShardUnderWay`, `TestAnExportAtANodeThatHasMissedTheReplacementOfItsTokenEnds` and `TestANodeThatHasMissedTheReplacementOfATokenBeginsNoFurtherWriteToIt`.

**An independent attack** showed that the first fix asked only the node's own state, so one that was cut off still sent everything. That is mended.

**Tried on the real system.** An independent tester found that the first fix missed a node that is cut off. With the second, another tester saw such an export end after at most 6 of 1,600 uploads. Exports and backups survived the death of a leader, and a backup a cut of 4 s.
With the third fix, the first tester's script gets 2 or 3 of the 800 uploads, and then `bad_token`.

An independent tester found that the third fix, whose buffer did not grow at first, made a backup of 46 MB take 66 s at a node that was 400 ms from the others, and that the command chose such a node as readily as any.
The buffer now grows, and the command begins at a slow node only if no other answers (`TestASlowGuardIsAskedOnlyOnceForSeveralMegabytes`, `TestADownloadBeginsAtASlowNodeOnlyIfThereIsNoOther`). It does not leave a node that turns slow later.
A second attack saw eight exports and backups end after 2 of 1,600 uploads, and seven backups avoid a slow node. Once the buffer has grown, 7.7 MB still arrived after a rotation, with what the sockets held.
