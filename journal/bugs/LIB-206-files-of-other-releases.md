# LIB-206, REST-207. A program of 0.3 deleted a reader's kept datasets

State: fixed, but for a folder that programs of both 0.4 and 0.3 use.

**Found by** two independent checks.

**Cause.** Release 0.4 added the table `orders` to `datasets.sqlite`. Every release up to 0.4 takes any difference of the schema for damage, and deletes the file.

**Fix.** New orders go to `orders.sqlite`, and those of 0.4 are read where they are. Tables and indexes that this release does not know are left alone. A known table with further columns is refused as a later release's, and kept.

**What failed.** The first fix dropped the table from the old file. An independent check (LIB-311) ran a program of 0.4 beside it, which then took the missing table for damage and deleted the file.

**Still open.** Once a program of 0.4 has added its table, one of 0.3 deletes the file. `test_datasets_outlast_programs_of_0_4_and_0_3_in_one_folder` is expected to fail. A file of our own would close that, at the price of a second copy of every kept dataset.

**Tests.** `test_files_of_other_releases.py` runs the packages of 0.3 and 0.4 themselves on the folder. Six of its cases failed before.
