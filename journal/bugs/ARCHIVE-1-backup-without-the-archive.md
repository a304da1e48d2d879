# ARCHIVE-1. A backup with `--allow-missing` left out receipts that answering nodes had

State: fixed.

**How it showed.** In an independent reading, a node that had just taken a snapshot made a backup without any of 4,799 replaced receipts, while both peers answered. The backup verified, and reported nothing missing.

**Cause.** The flag allowed any gap in the archive, whoever could fill it.

**Fix.** Each pass of the fetch notes which members have given all that they had. The backup asks the others for a lacked volume, and refuses as `unavailable` if one begins to send it. It asks anew because a member that was down in the last pass may be back. The head and the summary give `missing_receipts`, an upper bound. A member that is up but not ready counts as not answering.

**Test.** `TestMoreArchiveCanBeFetchedUntilAllWhoAnswerHaveGiven` holds the fetch. `TestAllowMissingKeepsTheReceiptsOfNodesThatAnswer` takes the backup from real processes.
