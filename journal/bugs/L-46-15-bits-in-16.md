# L-46. Images of 15 bits in files that declare 16 are read as dark

State: open.

**Found by** a reading of the journal.

**How it showed.** Such an image is read at half its brightness, with no message. A site that holds only odd ECG shards cannot tell that either.

**Cause.** One image cannot tell 15 bits from a dark one of 16.

**Fix.** None was built. `bits = 15` reads them rightly. To demand `bits` for every 16-bit image would stop each site that has sound ones.

**Test.** `test_15_bits_in_a_file_of_16_are_not_read_as_dark`, which is expected to fail.
