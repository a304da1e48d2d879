# AGENT-63. A withdrawal after a restore is taken for another disk

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** A site that was admitted again uploaded nothing more, and blamed another disk.

**Cause.** The fix of AGENT-56 went by the reason `superseded`, which that withdrawal gives too.

**Fix.** It counts only a refusal that names an accepted revision.

**Test.** `test_a_withdrawal_after_a_restore_is_not_taken_for_another_disk`.
