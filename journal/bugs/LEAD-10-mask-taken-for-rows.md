# LEAD-10. A mask of 0s and 1s was taken for the rows 0 and 1

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** Two good rows were wiped out, and the unreadable one was published. So were the hidden values of a masked array.

**Cause.** Only a mask of booleans was refused, and `numpy.asarray` drops a mask.

**Fix.** A list of 0s and 1s that is as long as the table is refused, and masked values are NaN.
Three small things went with it: pandas' `Float64` is read, bad values are refused without asking the cluster, and the library no longer draws from the program's `random`.

**Test.** `python/tests/test_arguments.py`.
