# FILE-44. A sound 16-bit scan of paper was refused

State: partly fixed.

**Found by** an independent check of clinics' files.

**How it showed.** It was said to lie in the top quarter of its range, also with `bits = 16`. Release 0.2 read it.

**Cause.** The fix of FILE-6 took its thin black trace for a marker on a negative.

**Fix.** Black pixels are passed over only if the rest lies in the top sixteenth. `bits = 16` lifts that rule too. A 14-bit negative with a black marker looks just like such a scan, and needs `bits = 14`.

**Test.** `test_sound_images_of_16_bits_need_no_setting`.

**What stays open.** Such a negative is off by up to 0.75 of the range. `test_a_negative_of_14_bits_with_a_black_marker_is_not_misread` is expected to fail. To refuse it is the rule that caused this bug.

The agent's log and `check` name the first such image and the cause, until `bits` is set. A message on every one would bury a sound site in them. `test_an_image_that_can_be_read_in_two_ways_is_named_until_the_site_says` shows it.
