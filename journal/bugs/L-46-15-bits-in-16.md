# L-46. Images of 15 bits in files that declare 16 were read as dark

State: a limit.

**Found by** a reading of the journal.

**How it showed.** Such an image was read at half its brightness, with no message. A site that held only ECG shards of an odd rate or order of leads uploaded wrong predictions for them.

**Cause.** One image cannot tell 15 bits from a dark one of 16, and a site compared only the records that it held.

**Fix.** An image that stays in one half of its range, apart from a marker, is compared with 24 others of its folder. If some of those use both halves, it is a dark image of 16 bits.
Otherwise it has 15 if it ends at exactly 32,767, as from an export with a sign, and else it is refused until `bits` says which. Saved outputs are computed again.
`manifest build` and `manifest pack` list one record of each form if the set has several. The agent compares those too, and then asks for `leads` or `rate_hz`.

Judging each image alone was built first. It refused 30 of a sound clinic's 120 cases, and so stopped that clinic. To demand `bits` for every 16-bit image, or both settings for every record, would have stopped each site whose files are sound. To fetch a common shard for comparison would cost a clinic tens of megabytes.

**Cost.** A site with a folder of only dark 16-bit images has to write `bits = 16`. A folder that mixes scanners of 15 and 16 bits has the same files as one of 16 with dark images, and is read as that unless `bits = 15`.
The list of forms is not pinned, so a site that fetched the index before it was packed again does not have it.

**Test.** `test_15_bits_in_a_file_of_16_are_not_read_as_dark`, `test_an_image_that_may_have_15_bits_is_refused_until_the_site_says` and `test_a_site_that_holds_only_the_odd_records_is_told_of_the_others`.

**What stays open.** An image of 15 bits beside ones of 16 is read at half its brightness. `test_15_bits_are_not_misread_beside_16` is expected to fail. The same bytes are a sound dark image, so only a refusal could mend it, and that stopped a sound clinic.

The agent's log and `check` name the first such image and the cause, until `bits` is set. A message on every one would bury a sound site in them. `test_an_image_that_can_be_read_in_two_ways_is_named_until_the_site_says` shows it.

## Since release 0.3

The argument was checked again. A quarter of a sound clinic's images were such dark ones, so a refusal stops sites that release 0.3 serves rightly. `test_15_bits_beside_16_have_the_bytes_of_a_dark_image_and_are_read_as_one` asserts the limit.
