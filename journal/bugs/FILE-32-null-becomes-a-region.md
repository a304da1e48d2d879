# FILE-32. `[NULL]` became a region

State: fixed.

**How it showed.** An independent check of the fix for FILE-11 imported a database's export.

**Cause.** The new pattern for no value allowed only round brackets.

**Fix.** It allows any punctuation around the word.

**Test.** `TestNoRegionIsGuessedOrTakenForAGap`.
