# AGENT-206. Thresholds from the small copy did not hold for patients

State: fixed.

**Found by** an independent check.

**How it showed.** Flags found a fifth of the cases, where the card promised over 90%.

**Cause.** The validation items had been shrunk, and patients' images had not.

**Fix.** With a sensitivity set, such a site takes the validation items at their full size, or their published features, for its contests and thresholds. Its uploads are still scored on the small ones, like the shards that they calibrate. Thresholds that release 0.4 took at such a site are void.

**Test.** `test_thresholds_come_from_full_images_at_a_site_with_the_small_copy`.

**Cost.** One download of each validation set at its full size, unless features are published. Until that has come, there are no flags.
