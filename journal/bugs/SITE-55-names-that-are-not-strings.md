# SITE-55. Outputs whose names are not plain columns swap the classes

State: fixed.

**How it showed.** In attacking SITE-43's fix, an independent check returned a pivoted table, columns named by an enumeration, and a list of `pandas.Series`. Each was read by position.

**Cause.** Only columns whose names are strings counted as named.

**Fix.** Any labels but pandas's default numbers must be the classes, and rows with names are put in order by them.

**Test.** `test_names_that_are_not_plain_columns_do_not_swap_the_classes`.

**Attack.** An independent check returned rows as dictionaries, and columns named by a string enumeration or by categories, which were put in order, and record arrays and a dictionary of columns, which were refused. Named tuples and columns named by an integer enumeration that starts at 0 were still read by position, and swapped the classes. A table indexed by the items' paths in another order published predictions for the wrong items.
Pandas turns such an enumeration into the plain numbers 0, 1 and so on, so the agent gets a table without names, and `classes` says what its columns are. The others are now put in order or refused (`test_named_tuples_do_not_swap_the_classes`, `test_a_table_whose_rows_are_named_does_not_swap_the_items`).
