# AGENT-225. `predict` ignored `bits` in the settings

State: fixed.

**Found by** an independent check.

**How it showed.** The remedy that its error advised did nothing while the guard kept the model.

**Cause.** All steps came from the model's metadata.

**Fix.** What describes the site's machines comes from the settings: `bits`, further names of the same leads, the same rate, and a record's `fit`. A backbone's identity still has `bits`, since to drop it would part existing sites from their heads.

**Test.** `test_an_image_that_can_be_read_in_two_ways_has_no_flag_until_bits_is_set`.

**Cost.** None.
