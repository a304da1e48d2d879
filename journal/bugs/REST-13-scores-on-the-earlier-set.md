# REST-13. Scores on an earlier validation set were lost if the operator was quicker than the sites

State: a limit, with no log backup.

**Found by.** An independent check of the fixes to restores.

**How it showed.** The sites were scored after the backup, and the set was then replaced. After the restore the operator repeated that at once. A label of 0.047 became 0.881.

**Cause.** The labels on which those scores had been made were gone, so nothing could make them again.

**Fix.** The list carries a site's scores on replaced sets, with their calibrations, until they lapse.
With no list from level 2, a set that is replaced before `--confirm-repeated` keeps its labels. Models from before the restore are still scored on it, and weighed among the scores that have returned.

**Cost and limits.** The list is larger for one staleness bound after a replacement. With no list, only the last set that was replaced is kept, and only if the two have at most 1,048,576 labels together. So let the sites connect between two repeated replacements.

**Test.** `TestScoresOnAReplacedSetOutlastARestore` and `test_undone_scores_return_though_their_set_has_been_replaced_again`.
`TestAnUndoneScoreReturnsAfterTwoRepeatedReplacements` showed what remained, and was expected to fail.

## Closing

A replayed log backup has the missing fact. Without one this is a limit: a restore undoes what came after the end of what it is given. `TestUndoneScoresAreMadeAgainOnlyOnTheLastTwoSets` asserts it.
