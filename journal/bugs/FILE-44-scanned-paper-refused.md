# FILE-44. A sound 16-bit scan of paper was refused

State: fixed, within a limit.

**Found by** an independent check of clinics' files.

**How it showed.** It was said to lie in the top quarter of its range, also with `bits = 16`. Release 0.2 read it.

**Cause.** The fix of FILE-6 took its thin black trace for a marker on a negative.

**Fix.** Black pixels are passed over only if the rest lies in the top sixteenth. `bits = 16` lifts that rule too. A 14-bit negative with a black marker looks just like such a scan, and needs `bits = 14`.

**Test.** `test_sound_images_of_16_bits_need_no_setting`.

**What stays open.** Such a negative is off by up to 0.75 of the range. `test_a_negative_of_14_bits_with_a_black_marker_is_not_misread` is expected to fail. To refuse it is the rule that caused this bug.

The agent's log and `check` name the first such image and the cause, until `bits` is set. A message on every one would bury a sound site in them. `test_an_image_that_can_be_read_in_two_ways_is_named_until_the_site_says` shows it.

## Since release 0.3

The values are alike, but their places are not. A trace runs across the paper, and a marker keeps to a corner. An image whose dark pixels reach no more than four of eight strips, either way, is now refused until `bits` says which it is.
A negative with a black line or frame across it still passes for paper, with a note. `test_a_negative_of_14_bits_with_a_black_line_across_it_is_read_as_paper` asserts that.
