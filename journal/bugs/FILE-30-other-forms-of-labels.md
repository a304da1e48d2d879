# FILE-30. Other forms of labels still became items

State: fixed.

**How it showed.** An independent check of the fix for FILE-2 had a vector of class numbers packed among `.npy` items, and a table headed `record` among `.csv` items.

**Cause.** The guard knew only arrays of two dimensions, and six headings.

**Fix.** It also knows vectors of small integers, and tables whose rows end with 0 or 1. No guess by content can be complete, but labels that a command reads are refused inside the folder in any form.

**Test.** Two cases of `TestLabelsAreNeitherListedNorPacked`.
