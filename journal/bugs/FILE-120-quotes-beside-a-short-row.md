# FILE-120. Stray quotes passed beside a short row, and sound remarks were refused

State: fixed.

**Found by** an independent check of the fix for [FILE-101](FILE-101-stray-quotes-drop-rows.md).

**How it showed.** In `a,"annex,1,17",0` the last label moved two columns to the left, with no message, if any other row was short. A remark with a line such as `1 High Street, Old Town, North` was refused in a table of three columns.

**Cause.** There were two rules, for one row and for several. Each trusted a single sign, and the first gave up for the whole table at one short row.

**Fix.** One rule, in both readers. A short row, or a row of several lines, is read again as if it had no quotes. The quotes are stray if two of three signs favour that reading:

1. It has more rows of the table's full width.
2. More of its values are found elsewhere in their columns.
3. Half of the separators between the quotes, or more, are written as the table's own are. A sentence's have a space after them, and those of a number do not count.

**What no rule can tell.** The two readings can be the same bytes. A row that was typed with spaces into a table that has none, and that shares no value with another row, is taken for a line of a remark. A short row with `"left,right"` is refused, and the message says how to mend it.

**Test.** `TestQuotesAreStrayOnlyIfTheTextBetweenThemLooksLikeCells` and two tests in `test_agent_cases.py` read the same 17 tables.
