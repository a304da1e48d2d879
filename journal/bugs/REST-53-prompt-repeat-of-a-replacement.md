# REST-53. The prompt repeat of an interrupted replacement was refused

State: fixed.

**Found by.** A reading of the fixes for restores, and then a run on real nodes.

**How it showed.** `node replace` was killed, and repeated at once. In 13 runs of 19 the repeat said to use the file of another command, which had written none.

**Cause.** The cluster made the first change after the repeat had looked. Since [L-23](L-23-two-replacements-at-once.md) that is refused, because the other command might be alive.

**Fix.** The command leaves the file `.replacing` in the set-up directory until it has an outcome. That directory is locked, so a run that finds the file knows that the earlier one has ended. If it is refused, it looks again and runs once more. All 19 repeats then finished.

**Cost.** Such a repeat also ends the file of a replacement from another directory at the same moment, as it would a moment later.

**Test.** `TestARepeatFinishesAReplacementThatIsMadeAfterItHasLooked`.
