# SITE-104. A mask that is passed as `unreadable=` is taken for the rows 0 and 1

State: fixed.

**How it showed.** Suspected by an independent tester of the Python client and the agent, and confirmed by a test: `submit` accepted a mask with no word.
Rows 0 and 1 got the median, and the rows that were meant kept what they held.

**Cause.** In Python, False and True equal 0 and 1, so they passed for the numbers of rows.

**Fix.** `unreadable=` and `validation_unreadable=` raise `BadInputError` for truth values, and say how to turn a mask into rows.

**Cost.** None.

**Test.** `test_a_mask_is_not_taken_for_the_rows_0_and_1`.

**Tried on the real system.** An independent tester saw masks of NumPy, pandas and plain lists refused. A mask of the integers 0 and 1 is still taken for the numbers of rows.
