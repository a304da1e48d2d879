# FILE-60. A validation set could have the items of shards

State: fixed.

**Found by** a reading of the manifest's code.

**How it showed.** `manifest add-validation` took a folder whose items were in shards, or were copies of such items. That leaks no label. But the consensus on those items is published,
so a site could send it back as its own predictions and earn the consensus's weight. And the triage models and the student would be scored on items that they had been trained on.

**Cause.** Only `build` and `append` kept the two apart.

**Fix.** A set is refused if one of its paths is in a shard, or if more than one in twenty of its items, and at least two, are copies of items there. Real collections have a few duplicates.

**Test.** `TestAValidationSetCannotHaveTheItemsOfShards`.
