# REST-44. The agent did not wait for a validation set that a restore had undone

State: fixed for agents of this release.

**Found by** an independent check of the fixes for restores.

**How it showed.** The agent predicted the backup's set, was refused a score, and uploaded a new revision in place of its scored work. Its weight fell from 32 to 0 until its first turn after the set was back.

**Cause.** It never read `awaited_validation_set`.

**Fix.** It begins no pass while a set is awaited, and says why. In the check's case, the site's first revision came back with its weight of 32.

**Cost.** Meanwhile `run --once` waits for the uploads that it has sent again, as for any that make no progress, and does not succeed.

**What stays open.** An agent of 0.1 or 0.2 still does this. Nothing has been tried for those, and no test shows it.

**Test.** `test_no_pass_begins_while_the_validation_set_is_awaited`, which adds that field to the description in place of a restore.
