# OPS-302. `manifest append` put copies of the validation items into shards

State: fixed.

**Found by** an independent check.

**How it showed.** A later delivery had all 40 validation items under other names. They were appended and pinned with no word, so scores on them would have been too good.

**Cause.** Only the building of a validation set compared it with the shards.

**Fix.** An append makes the same comparison with every set in the manifest, before it writes the index. It counts the copies in all shards, so several small appends cannot add up past the limit.

**Test.** `TestAppendedShardsCannotHaveTheItemsOfAValidationSet`.

**A second trigger (LIB-314).** An independent check of the fix renamed ECG records, whose headers hold their names. Records are now compared by their signal files: `TestARenamedRecordIsTheSameItem`.
