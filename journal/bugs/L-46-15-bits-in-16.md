# L-46. Images of 15 bits in files that declare 16 were read as dark

State: fixed.

**Found by** a reading of the journal.

**How it showed.** Such an image was read at half its brightness, with no message. A site that held only ECG shards of an odd rate or order of leads uploaded wrong predictions for them.

**Cause.** One image cannot tell 15 bits from a dark one of 16, and a site compared only the records that it held.

**Fix.** An image that ends at exactly 32,767 has 15 bits, as from an export with a sign. Any other that stays in the lower half, apart from a marker, is refused until `bits` says 15 or 16. Saved outputs are computed again.
`manifest build` and `manifest pack` list one record of each form if the set has several. The agent compares those too, and then asks for `leads` or `rate_hz`.

To demand `bits` for every 16-bit image, or both settings for every record, would have stopped each site whose files are sound. To fetch a common shard for comparison would cost a clinic tens of megabytes.

**Cost.** A site with dark 16-bit images has to write `bits = 16`. The list of forms is not pinned, so a site that fetched the index before it was packed again does not have it.

**Test.** `test_15_bits_in_a_file_of_16_are_not_read_as_dark`, `test_an_image_that_may_have_15_bits_is_refused_until_the_site_says` and `test_a_site_that_holds_only_the_odd_records_is_told_of_the_others`.
