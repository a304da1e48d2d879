# FILE-72. A clinic with a folder for each patient had its dark 16-bit images refused

State: fixed.

**Found by** an independent check of the fixes for clinics' files.

**How it showed.** 30 of 120 sound cases were refused, which stopped the clinic.

**Cause.** The fix of [L-46](L-46-15-bits-in-16.md) compared an image only with its own folder.

**Fix.** If that has fewer than 12 others, the rest of the table of cases, or of the shard, counts too.

**Test.** `test_dark_16_bit_cases_are_read_though_each_patient_has_a_folder`.
