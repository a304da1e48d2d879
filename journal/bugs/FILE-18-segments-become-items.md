# FILE-18. The segments of WFDB records became items

State: fixed.

**How it showed.** In an independent check of files, 20 records were listed as 80 items, and the agent could not read those that only give a layout.

**Cause.** `--match '*.hea'` also matches the segments' headers.

**Fix.** A folder's listing leaves out every file that a listed header names. A list from `--csv` is taken as it is.

**Test.** `TestTheSegmentsAndSignalsOfARecordAreNoItems`.
