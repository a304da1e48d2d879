# LEDGER-3. Nodes that an override left behind forgot that when they restarted

State: fixed.

**How it showed.** Two nodes of three returned after an override and stopped. After a restart with the survivor down they elected a leader, served an old version, and gave a receipt that the real cluster would never have.

**Cause.** That a node was stranded was kept only in memory. Besides, a node took notice of an override only from the leader of the new history, so it went on serving beside a survivor that had rebooted, or beside a follower of it.

**Fix.** A node that hears of a later lineage from any node leaves its own at once, tells the other nodes of its own, and keeps that in `ledger/DIVERGED` until it has rejoined. A write of that file that fails is tried again. An override is still allowed at such a node once no node with the later lineage's log is heard, in case those are lost for good, and its plan says what that gives up.

**Cost.** `ledger/DIVERGED` and the reports between nodes have new fields. If the survivor is lost just after an override, the old nodes that have heard of it need another override, where they used to go on by themselves.

**Test.** `TestNodesThatAnOverrideLeftBehindStayOutAfterARestart`, `TestNodesFromBeforeAnOverrideAnswerItsRebootedSurvivorAndDoNotServe` and `TestANodeThatAnOverrideLeftBehindCanBeOverriddenInTurn`.

**Independent check.** It found one more way for an old history to serve, which is described under LEDGER-2.
