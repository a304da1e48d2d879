# SITE-94. After a restore, a fixed model's uploads count as those of one that learns

State: fixed at level 1.

**How it showed.** Found by an independent tester of the clients. A cluster was restored to before a fixed model was declared, and such models were then forbidden. The spool sent its uploads again, and they counted.

**Cause.** A model was declared only once, when it was numbered.

**Fix.** Each request says whether its model is fixed, and the ledger decides, and marks the site. [The design](../generations-after-a-restore.md) has the reasons.
At level 0 the client declares its models again in each new history. That misses an upload that left before the sender had heard of the restore.

**Cost.** Six bytes in each such request.

**Test.** `test_a_fixed_model_is_still_known_for_one_after_a_restore` and `test_a_fixed_model_is_marked_though_an_upload_left_before_the_restore_was_noticed`.
