# L-24. A participant can work out one site's upload from two versions

State: a limit.

**Found by** a reading of the page on security.

**How it showed.** A site that only reads the labels gets another's values back exactly, on a shard with two uploads.

**Cause.** Labels are exact, and consecutive versions differ by one upload.

**No fix is possible within the promises.** One site online is enough for a version, each version lists its receipts, and its labels are an exact function of those uploads. So the labels of a version with one receipt are that upload.
Noise would end the exact function, and batches would make one site wait for others.

**Test.** `TestTwoVersionsDoNotGiveASitesUploadAway` is expected to fail.
