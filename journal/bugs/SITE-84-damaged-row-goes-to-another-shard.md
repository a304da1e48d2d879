# SITE-84. One flipped bit in the spool sends an upload to another shard

State: partly fixed.

**How it showed.** Found by an independent tester of the Python client and the agent, who flipped single bits of `spool.sqlite`. Predictions for shard 6 were sent as shard 4, and counted there.
With a bit of the digest flipped, an upload counted and was answered `conflict`.

**Cause.** Only an upload's values had a checksum in the spool. Its shard, revision and generation were read unchecked, and then put under a fresh checksum in the frame's header.

**Fix.** An upload's row has a checksum of its model, shard, generation and digest, and a model's row one of its revision once the cluster has settled that. Both are tested before an upload is sent or looked up.
A damaged one gets `too_old`, which means that nobody can tell whether it has counted. Rows from earlier releases have no checksum, and are taken as they are. Nor do saved answers have one, so `receipts()` can return a damaged receipt.
The amount by which a lost upload's revision was raised is only tested for its range.
A model's revision is also tested before it is scored. If it is damaged, the validation predictions are dropped, as they are when they are damaged themselves.

**Cost.** Two more columns, which an older spool gets when it is opened.

**Test.** `test_an_upload_whose_row_the_disk_has_damaged_is_not_sent` and `test_a_model_is_not_scored_under_a_revision_that_the_disk_has_damaged`.
`test_a_receipt_that_the_disk_has_damaged_is_not_returned` is expected to fail.

**Tried on the real system.** An independent tester made 164 further flips. None counted in a wrong shard or generation, one counted a revision higher, and 48 ended in an error or stayed pending.

A later tester saw nothing scored or sent under a damaged revision. But that revision is still the floor for the next model's, so a flip in its highest bits makes `flush` raise `malformed`.
`test_a_revision_that_the_disk_has_damaged_does_not_block_the_next_model` is expected to fail. To leave such rows out of `highest_fixed` has not been tried.
