# FILE-42. Four more kinds of image were read as almost blank

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** They were DICOM of 8 bits with a window for 12, and of 12 with one for 16; a negative of 12 bits as DICOM; and 12 bits with 32,768 added.

**Cause.** The rule for windows wanted more greys than 8 bits have, and knew none that was too wide. DICOM did not share the rules of 16-bit pictures, which looked only at the ends of the range.

**Fix.** A window is refused if it clips a quarter of the greys that the depth has, or squeezes the image into under a quarter of the range. DICOM that no window changes is read as a picture is. A narrow band is refused wherever it lies.

**Test.** `test_a_window_that_was_made_for_other_bits_is_refused` and `test_few_bits_higher_up_in_the_range_are_not_read_as_flat`.
