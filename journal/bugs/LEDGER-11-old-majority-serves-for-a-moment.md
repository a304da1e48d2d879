# LEDGER-11. Nodes that returned together after an override served the old history for a moment

State: fixed.

**How it showed.** It was found by reading, and then shown in the simulation. Two nodes of three were started together while the survivor of an override was running. They elected a leader and answered clients before the survivor had connected to them again.

**Cause.** A node that has kept its rollback marker may stand for election at once, and an election can be quicker than a peer's next attempt to connect.

**Fix.** For its first second, a process stands for election only once it has heard from every member. A survivor that takes longer than that to get through counts as out of reach, which no rule can cover.

**Cost.** If a member is down, and the only nodes that could lead have just started, the cluster resumes up to a second later.

**Test.** `TestNodesThatReturnTogetherHearOfAnOverrideBeforeTheyServe`.

**Independent check.** It read the fix, ran 500 new seeds with overrides, and found nothing.
