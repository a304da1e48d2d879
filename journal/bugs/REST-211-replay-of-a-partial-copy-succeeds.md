# REST-211. The replay of a partial copy exited with 0

State: fixed.

**How it showed.** In an independent check, a copy whose newest chain had only its segments gave the incarnation before a restore. A copy with no `*.log` gave the bare full backup. Neither had a warning.

**Cause.** A record was passed over by its index alone, and nothing in a folder said where its log should end.

**Fix.** The follower writes `confirmed.json` before each confirmation, and a replay must reach it. A record of a later incarnation is a break. In a folder of 0.4, a chain with a full backup must have a segment.

**Test.** `TestAReplayThatLacksAConfirmedActFails`, `TestAReplayDoesNotTakeARestoredClustersLogForOneThatItHasApplied`

**Cost.** Two more syncs for each act. A copy that was made while an act was confirmed may have to be made again.
