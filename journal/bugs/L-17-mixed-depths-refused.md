# L-17. A site cannot read both 12-bit and 14-bit images from files that declare 16

State: open.

**Found by** a reading of the known issues.

**How it showed.** With `bits = 12` the 14-bit images are refused, and with `bits = 14` the 12-bit ones.

**Cause.** One image cannot tell 12 bits from a dark one of 14, so the settings must, and there is one `bits` for all of them.

**Fix.** None was built. A setting for each folder would mend it.

**Test.** `test_images_of_12_and_14_bits_in_files_of_16_can_be_read_at_one_site`, which is expected to fail.
