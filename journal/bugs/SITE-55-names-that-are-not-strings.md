# SITE-55. Outputs whose names are not plain columns swap the classes

State: fixed.

**How it showed.** In attacking SITE-43's fix, an independent check returned a pivoted table, columns named by an enumeration, and a list of `pandas.Series`. Each was read by position.

**Cause.** Only columns whose names are strings counted as named.

**Fix.** Any labels but pandas's default numbers must be the classes, and rows with names are put in order by them.

**Test.** `test_names_that_are_not_plain_columns_do_not_swap_the_classes`.
