# KNOWN-B1. After a fork, sites were never told that their receipts were gone

State: fixed.

**How it showed.** The cluster outvoted the only node with three receipts, and 20 s later sites still saw history 0.

**Cause.** Outvoting wrote nothing to the ledger.

**Fix.** A node that has a majority, and finds a peer's log to differ, commits a new history. A leader outvotes the peer only after that commit, so the news cannot die with the nodes that found the fork: until then the peer keeps running, and the next leader finds it again. A founder that stops itself, because the cluster has gone on without it, answers no more clients, but tells each node that it hears that the logs differ. It stops for good once it has been outvoted, or after 3 s. If none of that gets through, sites are not told, and the guide says to ask them.

**Cost.** Outvoting takes up to a second longer. The ledger has a new command, `BeginHistory`.

**Test.** `TestSitesAreToldOnceANodeWithOtherReceiptsHasBeenOutvoted` and `TestANodeIsNotOutvotedBeforeSitesCanLearnOfItsFork`.

**Independent check.** It found that such a founder said nothing in half of the runs, when it had only one last report to send (`TestAFounderThatStopsHasToldTheClusterOfItsFork`). It also pointed out that a clock which was days ahead at a fork would have blocked every later override, so a fork now raises the history by at most 4,096. The step is random, in case the other log has met a fork of its own. Sites then see a change all the same, but it may be a fall.
