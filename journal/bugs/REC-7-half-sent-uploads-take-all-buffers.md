# REC-7. Half-sent large uploads take all of a node's buffers

State: open.

**How it showed.** In an independent check, 250 clinics lost their links within a frame of 16,000 items and 50 classes. Every node refused uploads and reads as `overloaded` for 62 s, until the dead connections timed out. Shards of the default shape are not charged, and are safe.

**Cause.** `readFrames` reserves a whole frame when its header arrives. The budget takes nothing back from a silent sender, and keeps no share for reads. Scores are read in the same way.

**Why it is open.** Commit 16b7c5bc gave frames on their way two fifths of the budget, and cut off a sender that had been silent for 2 s when another needed its memory.
That mended this case, but caused [REC-16](REC-16-slow-senders-cut-each-other-off.md) and [REC-17](REC-17-slow-senders-keep-a-fast-one-out.md), which need no fault, so it was undone.
Still to try: judge silence by the bytes at the socket, and give frames the whole budget less one read.

**Test.** `TestHalfSentLargeUploadsKeepOutNoOtherSite` is expected to fail.
