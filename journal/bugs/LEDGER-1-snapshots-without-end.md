# LEDGER-1. A returning node never caught up, because sending its snapshot cost each leader the lead

State: fixed.

**How it showed.** With 2.5 million uploads on links of 100 Mbit/s, a node restored six snapshots in two minutes and never answered.

**Cause.** The snapshot filled the link of its sender, which was judged slow and handed over the lead. Raft then ignored the finished snapshot for its old term, and the next leader began again.

**Fix.** The log follows a restored snapshot even if Raft ignores it, as it always did at a start. A snapshot holds only committed entries, so it is right whoever leads.

**Test.** `TestALaggardCatchesUpThoughTheLeadMovesDuringEachSnapshot`. The case with 2.5 million uploads has not been run again with this fix.

**Independent check.** It read the fix against votes, stale acknowledgements, the fence and overrides, and found nothing.
