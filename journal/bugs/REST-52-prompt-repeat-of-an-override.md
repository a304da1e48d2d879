# REST-52. The prompt repeat of an interrupted override was told to set the clock

State: fixed.

**Found by.** A reading of the fixes for restores, and then a run on real nodes.

**How it showed.** `node override --confirm` was killed within 0.3 s, and repeated at once. In 7 runs of 8 the repeat said that the node's clock does not come after the last history.

**Cause.** The node had not yet reported that it serves, so the repeat passed for a new override, in the second that had numbered the first.

**Fix.** A request in that second or the next waits for one second. All 8 repeats then finished.

**Cost.** That second. A repeat that comes while the first is still being written to the disk is told that the node is busy.

**Test.** `TestAPromptRepeatFinishesAnOverride`.
