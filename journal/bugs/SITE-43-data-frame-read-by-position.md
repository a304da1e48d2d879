# SITE-43. A table with none of the classes' names is read by position

State: fixed.

**How it showed.** An independent reading found that a user's function could return the columns `Nodule` and `Effusion` for the classes `effusion` and `nodule`, and they were swapped without a word.

**Cause.** A table was refused only if some of its names matched.

**Fix.** Any table whose columns have names must have exactly the classes' names.

**Test.** `test_a_data_frame_with_other_names_is_not_read_by_position`.

**Attack.** An independent check returned named outputs in nine other forms, of which dictionaries, a structured array and tables with further, repeated or misspelt columns were not taken for valid. It found that a pivoted table, columns named by an enumeration or by bytes, and a list of `pandas.Series` were still read by position, which swapped the classes. That is fixed as [SITE-55](SITE-55-names-that-are-not-strings.md).
