# REC-11. One site's searches of the archive slowed every exchange's receipts

State: fixed.

**How it showed.** In an independent check on nodes of one core, a flood of requests for a revision's receipts made another exchange's clinic wait 0.6 to 0.8 s, and not 0.04 s.

**Cause.** Those requests, and lookups, search thousands of times, and took no permit.

**Fix.** They take a reader's permit for each 64 searches. They wait for it, and are never refused. A lookup that needs no search takes none.

**Test.** `TestSearchesOfTheArchiveWaitForAPermit`.
