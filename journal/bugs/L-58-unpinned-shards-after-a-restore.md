# L-58. An undone shard's predictions counted for a new one that was pinned to other items

State: fixed at level 3.

**Found by** a reading of the code, and then shown by an independent check of restores.

**How it showed.** In an exchange with no pin, a restore undid a shard. The operator appended one and pinned the exchange, and the old predictions counted for it.

**Cause.** A model with no manifest fitted any.

**Fix.** Nothing can tell which items an unpinned model saw. So after a restore with no list, the client sets aside its earlier predictions for a shard that has been appended since, until the operator confirms that it is the same. The first fix refused them if a pin had come, which a site escaped by connecting before the pin.

**Cost.** The operator must run `exchange set --confirm-repeated`, as the append and `status` say. [The design](../waiting-after-a-restore.md) has the other option.

**Test.** The three whose names begin with `test_an_undone_shards_uploads`, and `test_only_undone_shards_wait_for_the_operators_word`.

## Closing

As for [L-56](L-56-earlier-clients-after-a-restore.md), and with the same test.
