# SITE-36. Uploads that the cluster has lost count as receipts

State: fixed.

**How it showed.** An independent check had the cluster lose a site's uploads, and cut the link as the site asked which they were. `run --once` said that all was well and exited with 0, while every list was empty.

**Cause.** The agent had heard how many were lost, but counted only the uploads that the spool had already made pending again.

**Fix.** Losses that have not been dealt with count as pending, so `run --once` waits for them and `status` shows them.

**Test.** `test_lost_uploads_that_are_not_yet_sent_again_do_not_count_as_receipts`, in python/tests/test_agent_status.py.

**Attack.** An independent check had the cluster lose a running agent's uploads, cut off either their new sending or the question which they were, and killed the agent, in the second case deleting its spool too. `status` said "waiting" with 3 uploads to be sent (in the second case still beside the old receipts), and the next turn restored every shard.
