# REST-322. A restore with a list held back uploads for a shard that it brought back

State: fixed.

**Found by** an independent check.

**How it showed.** A shard was appended between two restores, and another after the second. An upload with a receipt for the first waited for `--confirm-repeated`.

**Cause.** Only a backup said which shards an incarnation had had.

**Fix.** From level 4 a list says so too, and a restore takes that if the exchange ends up with the list's shards.

**Cost.** None.

**Test.** `TestAListKeepsTheShardsThatWereAppendedBetweenTwoRestores`.
