# OPS-38. After a restore, an upload still lost the lapsed score that it had inherited

State: fixed at level 2.

**Found by** an independent check of the fix of [LEAD-13](LEAD-13-inherited-score-lost.md).

**How it showed.** A fresh upload returned uncalibrated and with no weight, and a label went from 0.01 to 0.88. Either the backup had the score, or the validation set had been replaced.

**Cause.** A score was given back only if the cluster did not know it. And the list left out frozen scores that had lapsed.

**Fix.** A lapsed score that the backup has is given back like an unknown one. The list names, for each score, the last revision that it has weighed, and the score serves those even once it has lapsed.
That also works for a frozen score, which no site can have made again. Newer models do not inherit it.

**Cost.** To save a list, a node looks through the uploads of each site that has inherited a score which has since lapsed.

**Test.** `test_a_lapsed_score_still_weighs_the_upload_that_inherited_it`.
With no list, [REST-31](REST-31-score-lapses-while-its-upload-waits.md)'s rule renews a score that the backup has: `TestAFrozenScoreThatHasLapsedReturnsWithNoList`.
