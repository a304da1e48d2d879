# API-7. An open export goes on giving uploads to a token that has been replaced

State: fixed.

**How it showed.** Found by an independent tester of the API. An export of four shards was opened, and `logitx admin rotate` was run. The old token still got all 800 uploads, 57 MB, with the final checksum. A backup finished the shard that was under way.

**Cause.** An export tested its token only as it blended a shard, which it does four shards ahead of what it writes. A backup tested it between shards.

**Fix.** Both test the token before each upload that they write, and an export also before each version. Four times a second they also wait until their node has all that the cluster has committed.

**Cost.** A look at the state for each upload. What is in the buffers already is still delivered, and so is what a node sends in the quarter of a second after it has been cut off.
An export or a backup now pauses during an election, and ends if its node has had no majority for 8 s; the command then starts afresh at another node.

**Test.** `TestAReplacedTokenGetsNoFurtherUploadOfTheShardUnderWay` and `TestAnExportAtANodeThatHasMissedTheReplacementOfItsTokenEnds`.

**An independent attack** showed that the first fix asked only the node's own state, so one that was cut off still sent everything. That is mended.

**Tried on the real system.** An independent tester found that the first fix missed a node that is cut off. With the second, another tester saw such an export end after at most 6 of 1,600 uploads. Exports and backups survived the death of a leader, and a backup a cut of 4 s.
