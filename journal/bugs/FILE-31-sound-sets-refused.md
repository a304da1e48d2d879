# FILE-31. The guard against labels refused sound reference sets

State: fixed.

**How it showed.** An independent check of the fix for FILE-2 could not build a set of `.csv` and `.npy` items, or of black-and-white arrays with one blank.

**Cause.** It refused a part unless all of its items looked alike, and went by extensions too.

**Fix.** It goes by content, and refuses only a few strays. An operator can clear an item in `logitx-manifest/not-labels.txt`, which later commands heed as well.

**Test.** `TestAMixedSetBuildsAndAnOddItemCanBeCleared`.
