# REC-7. Half-sent large uploads take all of a node's buffers

State: fixed.

**How it showed.** In an independent check, 250 clinics lost their links within a frame of 16,000 items and 50 classes. Every node refused uploads and reads as `overloaded` for 62 s, until the dead connections timed out. Shards of the default shape are not charged, and are safe.

**Cause.** `readFrames` reserves a whole frame when its header arrives. The budget takes nothing back from a silent sender, and keeps no share for reads. Scores are read in the same way.
Answers did the same: 250 slow readers of the usual shape had requests for 128 shards refused at every node.

**Fix.** What waits for a link gets a quarter of the budget. Beyond that, frames, scores, JSON bodies and answers wait in an unnamed file in the data directory, with a checksum for each block.
A frame from there takes memory only once the in-flight limit has room for it, so none is refused after it has crossed a slow link. Nobody is cut off. [The options](../waiting-for-links.md) include a first fix that was undone.

**Cost.** Such bodies are copied twice more, and take up to 4 GiB of the disk. They are never synced.
A node whose disk has no room gives large bodies half of its buffers, where it gave them all, and refuses further ones.

**Tests.** `TestHalfSentLargeUploadsKeepOutNoOtherSite`, `TestUnreadLargeAnswersKeepOutNoOtherSite`, `TestASpillGivesNoByteThatTheDiskHasChanged` and `TestWithNoDiskBodiesStillLeaveMemoryForReads`.
