# LEAD-17. Two readers that named one folder got each other's labels

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** Of 40 calls, 10 had the other exchange's labels, and 27 lacked some.

**Cause.** The cache checked its owner only when it was opened, and then took the file over.

**Fix.** Each row notes [what a saved thing was made for](../made-for.md). A reader takes a cache over only once, and raises `SpoolError` if another has taken it since.

**Test.** `test_a_reader_notices_that_another_exchanges_has_taken_its_folder`.
