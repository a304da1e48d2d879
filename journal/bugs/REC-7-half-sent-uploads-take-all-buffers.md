# REC-7. Half-sent large uploads take all of a node's buffers

State: open.

**How it showed.** In an independent check, 250 clinics lost their links within a frame of 16,000 items and 50 classes. Every node refused uploads and reads as `overloaded` for 62 s, until the dead connections timed out. Shards of the default shape are not charged, and are safe.

**Cause.** `readFrames` reserves a whole frame when its header arrives. The budget takes nothing back from a silent sender, and keeps no share for reads. Scores are read in the same way.

**Why it is open.** No fix has been tried. One would end the sender that has been silent longest when another needs its memory.

**Test.** `TestHalfSentLargeUploadsKeepOutNoOtherSite` is expected to fail.
