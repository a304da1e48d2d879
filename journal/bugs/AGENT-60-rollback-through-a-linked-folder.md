# AGENT-60. A rollback through a linked folder destroys a checkpoint

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** Each training pointed `latest` at a new folder. A rollback overwrote the weights there, and said nothing.

**Cause.** The fix of AGENT-53 looked for a link only in the last part of the path.

**Fix.** Whatever any link leads to is set aside, and `rollback` says where. The link itself is not put back.

**Test.** `test_a_rollback_through_a_linked_folder_loses_no_file`.
