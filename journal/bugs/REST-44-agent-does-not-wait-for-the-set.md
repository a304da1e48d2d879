# REST-44. The agent did not wait for a validation set that a restore had undone

State: ended at level 3.

**Found by** an independent check of the fixes for restores.

**How it showed.** The agent predicted the backup's set, was refused a score, and uploaded a new revision in place of its scored work. Its weight fell from 32 to 0 until its first turn after the set was back.

**Cause.** It never read `awaited_validation_set`.

**Fix.** It begins no pass while a set is awaited, and says why. In the check's case, the site's first revision came back with its weight of 32.

**Cost.** Meanwhile `run --once` waits for the uploads that it has sent again, as for any that make no progress, and does not succeed.

**What stays open.** Agents of 0.1 and 0.2 do not wait. Since the refusal of [OPS-53](OPS-53-a-replaced-set-scores-again.md) was taken back, the case above no longer costs them their weight. Their cases were run on real nodes:

| what the restore had undone | the agent's turn meanwhile | weight |
| --- | --- | --- |
| a replacement | is scored on the replaced set, which is OPS-53 | stays 32 |
| a replacement, and the earlier set's items are gone | inherits its score, or waits behind the undone one | stays 32, or nothing is listed |
| the first set, on which the site had been scored | waits behind that score | nothing is listed |
| the first set, before the site's first turn with it, and the model is new | replaces its uploads with unscored ones | 128, then 0, and 32 after the set is back |

Only the last is this bug. No fix was built. To refuse such an agent the description has it work as if offline, and so spool the same unscored pass. To put its uploads off only delays that pass, since the site has no predictions with which it could be scored.

**Test.** `test_no_pass_begins_while_the_validation_set_is_awaited`, which adds that field to the description in place of a restore.
`test_a_new_model_costs_no_weight_while_the_first_set_is_awaited` has a real restore, and was expected to fail with the agent of 0.2.

## Closing

What remained needed a program of 0.1 or 0.2, or a cluster below level 2. [Neither is served any more](../old-programs.md), and `test/compat/outdated_test.go` shows that.
