# CORE-41. Reversed audit labels muted a very good site

State: fixed.

**Found by.** An independent check of the fix of [L-61](L-61-blind-hospitals-discredit-right-labels.md), which caused it.

**How it showed.** Two opposite columns were swapped, and the items had half the validation set's prevalence. A hospital with an AUROC of 0.998 was muted.

**Cause.** Reversed labels cost more than shuffled ones, and another prevalence moves a site's mean.

**Fix.** Beside such labels only a wider spread counts as a lie.

**Test.** `TestAReversedColumnMutesNoSoundSiteWhoseMeanHasMoved`.
