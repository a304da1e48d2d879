# LIB-206, REST-207. A program of 0.3 deleted a reader's kept datasets

State: fixed.

**Found by** two independent checks.

**Cause.** Release 0.4 added the table `orders` to `datasets.sqlite`. Every release up to 0.4 takes any difference of the schema for damage, and deletes the file.

**Fix.** The orders move to `orders.sqlite`, and their table is dropped from the old file whenever it is found there. Tables and indexes that this release does not know are left alone. A known table with further columns is refused as a later release's, and kept.

**Cost.** A program of 0.4 that shares the folder forgets its orders, and may then ask for `digest` or `shards`. If it runs just before a program of 0.3, with no newer one between them, that still deletes the file: neither can be changed.

**Tests.** `test_files_of_other_releases.py` runs the packages of 0.3 and 0.4 themselves on the folder. Six of its cases failed before.
