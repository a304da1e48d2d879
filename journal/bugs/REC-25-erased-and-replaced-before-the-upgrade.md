# REC-25. An upload that was erased and replaced before the upgrade can count after a restore

State: fixed at level 2.

**Found by.** An independent check of clients' records.

**How it shows.** At level 1, an upload is erased, and its site is admitted and uploads the shard again. The cluster is finalized, and later restored from before all that. A client that retries the erased upload before its successor gets a receipt, which lasts until the successor returns. The Python clients drop an upload once its successor has a receipt.

**Cause.** Level 1 notes no withdrawn revisions, and at the upgrade the slot shows only the successor.

**Fix.** The upgrade notes, for each site that has ever been erased, the revisions below each slot's. The list carries them, and a restored cluster refuses them: each had ended, by the erasure or by its successor. They are kept apart from the withdrawn uploads, since a restore would otherwise end a good upload that the backup has.

**Limit.** Level 1 leaves no trace in a site's profile of a withdrawal with no erasure. Such an upload returns as any replaced one can, until its successor does.

**Test.** `TestAnUploadThatWasErasedAndReplacedBeforeTheUpgradeStaysOut` and `TestAnUploadFromAfterAnErasureStaysLiveThoughItWasReplacedBeforeTheUpgrade`.
