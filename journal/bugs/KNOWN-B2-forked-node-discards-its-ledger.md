# KNOWN-B2. A forked node that was down during an override discarded the only record of its receipts

State: fixed.

**How it showed.** A node with three receipts and a revocation from another fork was down during an override. It came back, discarded its ledger and rejoined, and `status` said nothing.

**Cause.** The node compared only the term and index of its last entry with those of the override, and its log was the shorter one.

**Fix.** The leader of the new history compares the hash that the node claims with its own log, as it would within one history, and sends the result. The node discards nothing until it has that result for its present claim. If the logs differ it keeps its ledger and waits, and `logitx node salvage` lists what only it has.

**Cost.** Reports have a new field, and rejoining takes one more round trip.

**Test.** `TestANodeFromAnotherForkKeepsItsLedgerIfItWasDownDuringAnOverride`. The helper `discardsFor` of the older unit tests now puts the result of that comparison in the leader's report; what they demand is unchanged.

**Independent check.** It found nothing, and saw the test fail with the fix taken out.
