# OPS-303. A replay was slow after an expiry

State: fixed. No release had it.

**How it showed.** In an independent check, 400,000 uploads expired. Another minute of an idle log then took the replay from 2 to 16 s of processor time.

**Cause.** Since 2acf047a an expiry leaves its slots to be rewritten later, and the state's checksum goes through those. A node rewrites them in the background. The replay did not, and takes the checksum after every batch.

**Fix.** The replay rewrites them before it takes the checksum, and counts expired slots towards its next save.

**Test.** `TestAReplayDoesNotPayForAnExpiryAgainAtEveryBatch`

**Cost.** None.
