# FILE-127. A record that ended in 4,000 zeros was read against its checksum

State: fixed.

**Found by** an independent check of files.

**How it showed.** It was read with no message.

**Cause.** It took 4,096 zeros or a tenth of the file to have the checksum tested, since many sound records have wrong checksums.

**Fix.** A tail of one sector, 512 bytes, is enough. A shorter one costs at most 21 samples of twelve leads.

**Test.** `test_a_long_signal_that_ends_in_one_sector_of_zeros_is_held_to_its_checksum`.
