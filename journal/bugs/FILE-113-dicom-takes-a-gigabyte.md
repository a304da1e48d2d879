# FILE-113. Ordinary DICOM cases took a gigabyte

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** `check` took 1,000 MB for images of 3,072 pixels a side.

**Cause.** Each step made a full array of doubles.

**Fix.** The reading is chosen on a grid of at least 256 pixels a side, which has the lowest and highest values, and is applied 128 rows at a time. PNG of 16 bits goes the same way. `check` then took 367 MB.

**Test.** `test_a_radiograph_is_read_in_a_few_times_its_own_size`.
