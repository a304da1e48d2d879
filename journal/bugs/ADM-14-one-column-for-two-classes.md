# ADM-14. One column of labels was used for two classes (also FILE-15)

State: fixed.

**How it showed.** Two independent checks gave an audit the column `rS`, and the class `Rs` got the same labels.

**Cause.** Each class looked for its column alone, and fell back on a match that ignores case and punctuation.

**Fix.** `Table.Columns` looks at all the names together. Those that differ only so must be spelt exactly, and a heading that could mean either is refused.

**Test.** `TestEachClassGetsOnlyItsOwnColumn`, `TestATableThatCouldBeMisreadIsRefused`.
