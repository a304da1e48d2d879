# SITE-108. Shards that are appended after a restore get the predictions for other items

State: open.

**Cause.** An upload names only the first manifest. A site whose shard a restore has undone waits for that shard to be appended again, and cannot tell whether it then has the same items.

**A fix** would have uploads name the extended manifest too, and the exchange remember each of those.

**Test.** `test_uploads_that_are_sent_again_do_not_go_to_other_items`.
