# REST-210. After a second restore, uploads for an appended shard did not return

State: fixed.

**Found by** an independent check.

**How it showed.** A shard was appended between two restores. Uploads that had receipts for it were set aside after the second, until the operator confirmed the append.

**Cause.** The first restore's doubt about that shard outlasted the second, and the client applied it to uploads of any earlier incarnation.

**Fix.** The client sends an upload if no shard has been appended in a later incarnation than the upload's. The description already said that, so nodes of 0.3 and 0.4 serve too.

**Cost.** Such uploads still wait for `--confirm-repeated` if the client is of 0.3 or 0.4, or if further shards are appended before the site returns, or any came with a manifest.

**Test.** `test_uploads_for_a_shard_that_was_appended_between_two_restores_return`. `test_a_shard_that_comes_with_a_manifest_after_a_second_restore_gets_no_undone_upload` holds the other side.
