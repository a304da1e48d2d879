# LIB-42. A loop over a dataset ended early with no error

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** After an append, a program's array lacked one shard's items. A loop gave 0 of 1,000 pairs.

**Cause.** With no `__iter__`, Python took the array's `IndexError` for the end.

**Fix.** `Dataset` has an iterator, which passes the error on.

**Test.** `test_a_loop_over_too_few_items_does_not_end_in_silence`.
