# KNOWN-B1. After a fork, sites were never told that their receipts were gone

State: fixed.

**How it showed.** The cluster outvoted the only node with three receipts, and 20 s later sites still saw history 0.

**Cause.** Outvoting wrote nothing to the ledger.

**Fix.** A node that has a majority, and finds a peer's log to differ, commits a new history. A leader outvotes the peer only after that commit, so the news cannot die with the nodes that found the fork: until then the peer keeps running, and the next leader finds it again. A founder that stops itself, because the cluster has gone on without it, sends one last report to say that the logs differ. If that report is lost and no other node has noticed, sites are not told, and the guide says to ask them.

**Cost.** Outvoting takes up to a second longer. The ledger has a new command, `BeginHistory`.

**Test.** `TestSitesAreToldOnceANodeWithOtherReceiptsHasBeenOutvoted` and `TestANodeIsNotOutvotedBeforeSitesCanLearnOfItsFork`.
