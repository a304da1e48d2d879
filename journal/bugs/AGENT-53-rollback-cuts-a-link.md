# AGENT-53. A rollback replaces a link with a file

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** The linked weights kept the bad model, and no later training reached the function.

**Cause.** The fix of L-16 renamed over the link.

**Fix.** It follows the link. What the file held stays beside it, since the link may now lead to another checkpoint.

**Test.** `test_a_rollback_leaves_the_sites_data_alone_and_follows_links`.
