# FILE-124. A signed DICOM image with no value below 0 was read as 0.5 to 1

State: fixed.

**Found by** an independent check of files.

**How it showed.** With 13 signed bits, values of 0 to 4095 and no window, the label was 0.92 in place of 0.75.

**Cause.** The whole signed range was shown, as the standard says. Only at 16 bits was an unused half noticed.

**Fix.** With no window and no value below 0, the bit of the sign does not count. If only padding or noise is below 0, the image is refused. A truly signed image that is brighter than mid-grey all over cannot be told from the first kind, and is stretched.

**Test.** `test_a_signed_image_with_no_value_below_0_is_read_as_its_unsigned_twin` and `test_a_signed_image_with_only_noise_or_padding_below_0_needs_a_window`.
