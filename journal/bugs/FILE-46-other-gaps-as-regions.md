# FILE-46. Other programs' gaps became regions

State: fixed.

**How it showed.** An independent check of files imported `\N`, `#NV`, `#N/D` and `(blank)`.

**Cause.** The pattern for no value knew only English spreadsheets.

**Fix.** It knows a spreadsheet's error in any language, and the words of databases and pivot tables.

**Test.** `TestNoRegionIsGuessedOrTakenForAGap`.
