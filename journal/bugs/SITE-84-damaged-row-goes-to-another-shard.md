# SITE-84. One flipped bit in the spool sends an upload to another shard

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent, who flipped single bits of `spool.sqlite`. Predictions for shard 6 were sent as shard 4, and counted there.
With a bit of the digest flipped, an upload counted and was answered `conflict`.

**Cause.** Only an upload's values had a checksum in the spool. Its shard, revision and generation were read unchecked, and then put under a fresh checksum in the frame's header.

**Fix.** An upload's row has a checksum of its model, shard, generation and digest, and a model's row one of its revision once the cluster has settled that. Both are tested before an upload is sent or looked up.
A damaged one gets `too_old`, which means that nobody can tell whether it has counted. Rows from earlier releases have no checksum, and are taken as they are.
The amount by which a lost upload's revision was raised is only tested for its range, so a flip there can make the right values count under a slightly higher revision.
A model's revision is also tested before it is scored. If it is damaged, the validation predictions are dropped, as they are when they are damaged themselves. The warning says which of the two it was.

Independent testers found three more cases, which were mended later.

- A saved answer had no checksum, so `receipts()` could return a wrong receipt. It now has one within its JSON, and a receipt's also covers its shard and revision.
  `flush` gives `too_old` for a damaged answer, and `receipts()` leaves it out. The agent then submits that model's shards again under a new revision.
- A damaged revision was the floor for the next model's, so that a flip in its highest bits made `flush` raise `malformed`. Such revisions are now left out.
  A model that has not been numbered yet has no checksum. If its revision or generation is impossible, its uploads get `too_old`, and it no longer holds up the others.
- A flip can turn a blob into text, or a number into something else, which raised `TypeError`. The columns of uploads are now read with casts.

The checksums do not cover SQLite's own structure or the spool's notes. Damage there can still end in an error.

**Cost.** Two more columns, which an older spool gets when it is opened, and about 24 bytes for each answer. Earlier releases ignore an answer's checksum.

**Test.** `test_an_upload_whose_row_the_disk_has_damaged_is_not_sent` and `test_a_model_is_not_scored_under_a_revision_that_the_disk_has_damaged`.
`test_a_receipt_that_the_disk_has_damaged_is_not_returned`, `test_a_damaged_answer_is_too_old_and_hides_no_other`, `test_a_revision_that_the_disk_has_damaged_does_not_block_the_next_model`
and `test_a_field_of_the_wrong_type_or_range_does_not_stop_the_site` have the later cases. `test_the_answers_of_an_earlier_release_are_taken_as_they_are` has the update.

**Tried on the real system.** An independent tester made 164 further flips. None counted in a wrong shard or generation, one counted a revision higher, and 48 ended in an error or stayed pending.

A later tester saw nothing scored or sent under a damaged revision.
A third flipped 132 bits of a saved receipt and got no wrong answer. This release and the last shared one spool through 21 rounds of kills, and their 1,883 receipts were the same.
