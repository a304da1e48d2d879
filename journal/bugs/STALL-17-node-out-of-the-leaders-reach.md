# STALL-17. With zones, a node without a vote that reboots out of the leader's reach is never readmitted

State: fixed by [one rule of fitness](../who-leads.md). The tests below that were expected to fail now pass. The rest of this file describes the rules that it replaced.

**How it showed.** Found by an independent tester of the ledger, with six nodes in three zones. The other node of the leader's zone was dead, and the leader had lost its link to a node without a vote in another zone, which then rebooted.
Half of the shards took no uploads 25 s later, in 3 runs of 3. Killing the leader ended that. Nothing was lost.

**Cause.** Only the leader readmits, and only a node that it hears itself. A node without a vote leaves no marker with another, and its roll call needs the leader's answer. The leader goes on committing, so it sees no reason to give way.

**Fix.** None has been tried. The voters would have to tell the leader which members they hear, which changes their reports. Until then, mend the link or restart the leader.

**Test.** `TestANodeWithoutAVoteThatRebootsOutOfTheLeadersReachIsReadmitted` is expected to fail.
