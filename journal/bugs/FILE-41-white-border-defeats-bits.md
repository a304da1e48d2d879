# FILE-41. A white border made the agent ignore `bits`

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** 12-bit images with 5% of their pixels at 65,535 were read as almost black.

**Cause.** Only a marker on under 3% of the pixels was left out of an image's reach.

**Fix.** Pixels of the one highest value are left out too, however many, if the rest has 64 greys or more. `standardise` no longer excuses such an image, since the border would set its spread. The small copy follows the same rules.

**Test.** `test_a_white_border_does_not_hide_a_12_bit_image`.
