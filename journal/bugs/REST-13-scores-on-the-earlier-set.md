# REST-13. Scores on an earlier validation set were lost if the operator was quicker than the sites

State: fixed at level 2.

**Found by.** An independent check of the fixes to restores.

**How it showed.** The sites were scored after the backup, and the set was then replaced. After the restore the operator repeated that at once. A label of 0.047 became 0.881.

**Cause.** The labels on which those scores had been made were gone, so nothing could make them again.

**Fix.** The list carries a site's scores on replaced sets, with their calibrations, until they lapse.

**Cost and limits.** The list is larger for one staleness bound after a replacement. With no list from level 2 the fault remains.

**Test.** `TestScoresOnAReplacedSetOutlastARestore`.
