# PAGE-8. A site that was being refused was shown as working once the ledger's clock had lost time

State: ended at level 3.

**How it showed.** A site had a receipt, and 3 s later a refusal. The dashboard said "No site has a warning". Pausing the only node of a cluster for 8 s after the refusal gives the same page. CI kept no node's log, so its own run cannot be traced.

**Cause.** The overview compared the age of the refusal, in real time, with the age of the last receipt, by the ledger's clock. That clock loses the time that each of its steps takes to commit, and nearly all of an outage.
Once it had lost the 3 s, which a busy disk soon brings about, the receipt looked the newer for good. Of two nodes' refusals within one second, either could also be taken for the last.

**Fix.** Each node's log of activity notes when it gave a site a receipt, beside when it refused it. The two are compared before they are rounded. The ledger's clock is used only if no node remembers a receipt, and until an upgrade is finalized ([REST-43](REST-43-refusal-outlasts-an-earlier-nodes-receipt.md)). There the warning can still go too soon.

**Cost.** One more number for each site in what the nodes tell each other every second. If the only receipt since a refusal came from a node that died within a second, the warning can stay until the next receipt, or until the refusal is too old to show.
Clocks that differ by under 2 s are not corrected, so answers of two nodes that are closer than that difference can be put in the wrong order.

**Test.** `test_a_refused_site_stays_listed_though_the_ledgers_clock_has_lost_time`, `TestAnswersOfSeveralNodesWithinASecondKeepTheirOrder` and `TestTheLedgersClockDoesNotDecideWhetherARefusalWasMended`.
`test_a_refused_site_stays_listed_below_level_2_though_the_node_stands_still` shows what remains, and was expected to fail.

## Closing

What remained needed a program of 0.1 or 0.2, or a cluster below level 2. [Neither is served any more](../old-programs.md), and `test/compat/outdated_test.go` shows that.
