# SITE-142. A disk that the items have filled keeps no earlier model

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** On a disk with 120 MB free, the agent fetched shards until about 50 MB were left. It then deleted every earlier model, with a warning, and `rollback` had none.

**Cause.** The items leave 50 MB free, and earlier models want 100 MB and three models.

**Why it is not fixed.** To leave that room would take shards from such a site, or all of them from a smaller one. No change was tried.

**Test.** `test_a_disk_that_has_room_for_items_has_room_for_a_rollback` is expected to fail.

## Since release 0.3

Any shard after the first leaves room for two more models, and for a training's three. So a small disk loses some shards, and never all. The last earlier model stays until the spool's reserve is reached, or until a new model fails to be written.
To drop it before each write would have been simpler, but a model that then fails its trial would leave none. The test above now passes.
