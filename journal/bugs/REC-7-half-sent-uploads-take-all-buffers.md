# REC-7. Half-sent large uploads take all of a node's buffers

State: fixed.

**How it showed.** In an independent check, 250 clinics lost their links within a frame of 16,000 items and 50 classes. Every node refused uploads and reads as `overloaded` for 62 s, until the dead connections timed out. Shards of the default shape are not charged, and are safe.

**Cause.** `readFrames` reserved a whole frame when its header arrived. The budget took nothing back from a silent sender, and kept no share for reads. Scores were read in the same way.

**Fix.** Frames on their way, of uploads and of scores, get at most two fifths of the budget. Two thirds were tried first, and left too little for one read of such a shard. A site that holds nothing and finds no room cuts off the sender that has been silent longest, if that is 2 s or more.

**Cost.** Only two fifths as many large frames arrive at once, which was not measured. While memory is short, a link that stalls for 2 s may have to send its frame again. Slow senders that keep sending are not cut off, so other large uploads still wait for them.

**Test.** `TestHalfSentLargeUploadsKeepOutNoOtherSite`.
