# REST-210. After a second restore, uploads for an appended shard did not return

State: fixed.

**Found by** an independent check.

**How it showed.** A shard was appended between two restores. Uploads that had receipts for it were set aside after the second, until the operator confirmed the append.

**Cause.** The first restore's doubt about that shard outlasted the second, and the client applied it to uploads of any earlier incarnation.

**Fix.** From level 4 each restore notes how many shards it has kept of the incarnation that ends, and the description has that as `kept`. The client sends an upload whose own incarnation had that very shard.
Below level 4 it knows that only of the incarnation of the last append. A first attempt let any later incarnation pass too. That was wrong for a restore from the backup of an abandoned incarnation, whose shard may have other items.

**Cost.** With a client of 0.3 or 0.4, such uploads still wait for `--confirm-repeated`.

**Test.** `test_uploads_for_a_shard_that_was_appended_between_two_restores_return` and the one after it. The next two hold the uploads that must still wait.
