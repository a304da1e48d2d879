# SITE-101. One flipped bit in the label cache gives wrong labels, and one bad page stops the agent

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. Of 80 single flips in a cached shard, 59 gave wrong labels even right after `refresh`.
With a page of `labels.sqlite` zeroed, every turn of the agent failed. The tester also saw in the code that the rows of `outputs.sqlite` had no checksum, and a test confirmed it.

**Cause.** Cached labels and saved outputs had no checksum, and a damaged file was discarded only if it was `outputs.sqlite` and could not be opened.

**Fix.** A cached shard has a checksum of its shard, number and bytes. A refresh fetches again any wanted shard that fails it, and until then the shard is NaN, with a warning.
Labels that an earlier release cached have no checksum. They serve until the next refresh, which fetches them again.
A saved output has a checksum of its item and values, and is computed again if it fails.
Either file is deleted as soon as SQLite finds it malformed. If that happens when it is opened, or as a refresh begins, the call goes on. Otherwise that one call raises `SpoolError`, and the next starts with an empty file.

Every note has a checksum of its name and value, in the spool too. One that fails counts as missing, and is learnt again. A cache whose schema is not exactly the expected one is deleted.

**Cost.** A refresh reads the cached bytes of the shards that it is asked for. After the update, a site fetches its labels once more, and the agent computes its outputs once more and uploads them as a new revision.
It keeps its spool, its record, its heads and its exported model.

**Test.** `python/tests/test_damaged_caches.py`.

**Tried on the real system.** An independent tester saw 40 flipped bits and a zeroed page repaired, and the last release's cache give the same labels.
