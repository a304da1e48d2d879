# L-58. An undone shard's predictions counted for a new one that was pinned to other items

State: open.

**Found by** a reading of the code, and then shown by an independent check of restores.

**How it showed.** In an exchange with no pin, a restore undid a shard. The operator appended one and pinned the exchange, and the old predictions counted for it.

**Cause.** A model with no manifest fitted any.

**Fix, in part.** Predictions for an appended shard that were made with no pin get `wrong_exchange` if the site next finds the exchange pinned, and shards appended since a restore. That also refuses those whose items were the same, since nothing shows it.

Nothing can tell which items an unpinned model saw. If the site connects while the shard is back and there is still no pin, the shard is taken to be the same, as the guide tells the operator to make it.

**Test.** `test_an_undone_shards_uploads_do_not_go_to_one_that_is_pinned`. The one whose name ends in `_later` is expected to fail.
