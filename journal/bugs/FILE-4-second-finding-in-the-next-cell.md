# FILE-4. A second finding in the next cell is read as absent

State: fixed.

**Found by** an independent check of files.

**How it showed.** `a.png,17,nodule,effusion` under three headings taught that the patient had no effusion. Of two columns `label`, only the last was read.

**Cause.** Cells were paired with headings in a dictionary, which dropped the rest.

**Fix.** `sheet.py` has the rules of the operator's tables. It refuses a cell with no heading, and a heading that comes twice. A finding in a column that is not used is refused too.

**Test.** `test_a_table_gives_the_same_cases_however_it_was_saved` and `test_a_table_that_could_be_misread_is_refused_with_the_cause`.
