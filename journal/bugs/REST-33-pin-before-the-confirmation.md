# REST-33. A pin before the operator's confirmation cost a site its upload

State: fixed at level 2.

**Found by.** An independent check of the fix of [L-58](L-58-unpinned-shards-after-a-restore.md), which caused it.

**How it showed.** The operator repeated an append and a pin, and then confirmed them. A site that called before the last step got a final `wrong_exchange`.

**Cause.** The client took the pin for one of other items, though the operator had yet to say.

**Fix.** Such an upload waits for the confirmation, pinned or not.

**Test.** `test_only_undone_shards_wait_for_the_operators_word`.
