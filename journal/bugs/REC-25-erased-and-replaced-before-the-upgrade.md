# REC-25. An upload that was erased and replaced before the upgrade can count after a restore

State: open.

**Found by.** An independent check of clients' records.

**How it shows.** At level 1, an upload is erased, and its site is admitted and uploads the shard again. The cluster is finalized, and later restored from before all that. A client that retries the erased upload before its successor gets a receipt, which lasts until the successor returns. The Python clients drop an upload once its successor has a receipt.

**Cause.** Level 1 notes no withdrawn revisions, and at the upgrade the slot shows only the successor.

**Fix.** None was built. Only the archive still has the fact, for its horizon, and no rule may read the disk. A search of it for each list could carry the fact.

**Test.** `TestAnUploadThatWasErasedAndReplacedBeforeTheUpgradeStaysOut` is expected to fail.
