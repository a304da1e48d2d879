# L-17. A site could not read both 12-bit and 14-bit images from files that declare 16

State: a limit.

**Found by** a reading of the known issues.

**How it showed.** With `bits = 12` the 14-bit images were refused, and with `bits = 14` the 12-bit ones.

**Cause.** There was one `bits` for all of them.

**Fix.** `bits` may be a list, and each image takes the lowest depth that holds it. A readable image fills a quarter of its range, so depths that are two apart do not overlap.
Beside a lower stated depth, an image that ends at exactly 16,383 is also read as 14 bits.

A setting for each folder was not built: a reference set mixes its scanners in one folder, and an exported model would have stated the names of the folders.

**Cost.** With `bits = [12, 14]`, a 14-bit image that is so dark that it would have been refused is read as one of 12.

**Test.** `test_images_of_12_and_14_bits_in_files_of_16_can_be_read_at_one_site` and `test_a_site_may_state_the_depths_of_several_scanners`.

**What stays open.** That image is read four times too bright. It has the very bytes of a sound one of 12 bits, so no rule can read both rightly. `test_a_dark_image_of_14_bits_is_not_read_as_one_of_12` is expected to fail.

## Since release 0.3

Only a site that states two depths meets it, and a refusal would have to refuse every image of the lower one. `test_a_dark_image_of_14_bits_has_the_bytes_of_one_of_12_and_is_read_as_that` asserts the limit.
