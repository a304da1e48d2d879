# ADM-207. A reversed audit column was said to have too few cases

State: fixed.

**Found by** an independent check.

**How it showed.** The command advised labelling more rows or confirming the column, and said nothing of swapped labels.

**Cause.** A column that marks most rows cannot pass with any number of hits, and that was asked first.

**Fix.** A column that avoids its known cases beyond luck is said to disagree.

**Cost.** None.

**Test.** `TestAReversedColumnIsSaidToDisagree`.
