# FILE-101. Two stray quotes dropped an operator's rows

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** Three of ten sites were enrolled, with exit status 0.

**Cause.** The quotes closed each other, and made one cell of the rows between them. Only the agent's reader had a guard, and that missed ditto marks, short rows and the headings.

**Fix.** Both readers refuse a cell whose lines look like rows: two are as wide as the table, or one has a value that another row has in that column. To count the cell's separators, as the agent did, would have refused an address of two lines. Two quotes in one row moved its later cells to other columns. That is refused if the row is short by just the separators between them, and no other row is short.

**Test.** `TestStrayQuotesThatCloseEachOtherAreAFault` and `TestARemarkMayHaveSeveralLinesAndCommas`, and their twins in `test_agent_cases.py`.
