# ADM-8. A class's name forged lines of `audit-log`, and a region's escape codes reached the terminal

State: fixed.

**How it showed.** An independent check of administration gave a class a line feed, and imported a region that erased lines of the screen.

**Cause.** Names could have any character, and were printed as they were.

**Fix.** A node refuses control characters in new classes and regions before it proposes them. For names that are stored already, all of the commands' output escapes them, and a table's cell stays on one line. Outside a table, an old name's line feed still begins a line.

**Test.** `TestAStoredNameStaysOneCellOfText`, `TestAnOperatorsSlipsAreRefusedOrReported`.
