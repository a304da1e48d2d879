# L-24. A participant can work out one site's upload from two versions

State: open.

**Found by** a reading of the page on security.

**How it showed.** A site that only reads the labels gets another's values back exactly, on a shard with two uploads.

**Cause.** Labels are exact, and consecutive versions differ by one upload.

**Fix.** None was tried. Noise, or publishing in batches, would change the design.

**Test.** `TestTwoVersionsDoNotGiveASitesUploadAway` is expected to fail.
