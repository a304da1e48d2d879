# SITE-142. A disk that the items have filled keeps no earlier model

State: open.

**Found by** an independent check of the site agent.

**How it showed.** On a disk with 120 MB free, the agent fetched shards until about 50 MB were left. It then deleted every earlier model, with a warning, and `rollback` had none.

**Cause.** The items leave 50 MB free, and earlier models want 100 MB and three models.

**Why it is not fixed.** To leave that room would take shards from such a site, or all of them from a smaller one. No change was tried.

**Test.** `test_a_disk_that_has_room_for_items_has_room_for_a_rollback` is expected to fail.
