# FILE-6. Blank and nearly blank images pass as readable

State: fixed.

**Found by** an independent check of files.

**How it showed.** A stale window, ink on a transparent ground and an inverted export of 12 bits gave useless uploads.

**Cause.** Only an image's highest value was tested, transparency was dropped, and blank cases were left out of the comparison of scales.

**Fix.** A 16-bit image in the top quarter of its range is refused, and with `bits` a negative is read rightly. A mostly transparent image is refused, and so is a window that clips nearly all. Blank cases stop the learner. A DICOM presentation table is applied.

**Cost.** A 16-bit image that is truly so bright needs `standardise`. To refuse every narrow span was tried and taken back, since it stopped sound images of low contrast.

**Test.** `test_an_image_that_would_be_read_as_nearly_blank_is_refused` and `test_a_presentation_table_is_applied`.
