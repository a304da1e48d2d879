# AGENT-207. A copy that had its length but not its content got a score

State: narrowed.

**Found by** an independent check.

**How it showed.** Half of a film was zeros, and it lost its flag as PNG, JPEG and DICOM.

**Cause.** Decoders stop when they have enough pixels, and zeros are pixels.

**Fix.** A PNG must pass its checksums, and a JPEG that ends in zeros must have its end marker. Raw pixels are refused if a row breaks off in its middle, and are in doubt if they end in a wide, one-sided band. [The design](../files-in-doubt.md) says why zeros alone are not enough.

**What remains.** An uncompressed copy that stops between two rows, or in a black margin, within its last quarter has the bytes of a film with a border. `test_a_copy_that_stops_between_two_of_its_last_rows_is_in_doubt` is expected to fail. A hole in the middle of compressed data other than a PNG's is left to its decoder.

**Test.** `test_a_copy_that_has_its_length_but_not_its_end_is_refused`, `test_a_copy_with_a_hole_is_refused` and, for sound files, `test_black_borders_and_markers_are_no_unfinished_copy`.

**Cost.** A PNG is read twice, though decoded once. One that lacks its last chunk is refused.
