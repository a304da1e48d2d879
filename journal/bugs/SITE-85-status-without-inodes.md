# SITE-85. `status` says that all is well on a disk that has no inodes left

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. The disk of a running agent ran out of inodes, and the site was then withdrawn. `status` exited with 0, and told of receipts for all shards.

**Cause.** The agent saves its record as a new file, so it could record no problem. `status` doubted the record only if the disk had no bytes free.

**Fix.** `status` tries to write a nameless file beside the record, which also shows a user's quota and a disk that has become read-only. And the agent takes no shard whose items would use up the inodes.

**Cost.** Each `status` writes 4 kB, which it never syncs.

**Test.** `test_status_says_when_the_agent_can_make_no_file` and `test_it_takes_no_shard_that_would_use_up_the_inodes`.

**Tried on the real system.** An independent tester saw `status` exit with 1 and say why, with no inodes and on a read-only mount.
