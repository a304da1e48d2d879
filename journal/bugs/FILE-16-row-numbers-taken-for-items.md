# FILE-16. `audit load` took row numbers for items

State: fixed.

**How it showed.** In an independent check of files, a labeller numbered the rows under `Item #`, and the operator forgot `--manifest`. The labels went to items 1 to 400.

**Cause.** With no manifest, a column of numbers was preferred to the column of files.

**Fix.** A table that names files is always joined by them, and so needs the manifest. A column that runs 1, 2, 3 is refused unless it is headed exactly `item`.

**Test.** `TestATableThatCouldBeMisreadIsRefused`.
