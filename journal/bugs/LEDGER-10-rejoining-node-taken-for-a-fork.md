# LEDGER-10. A node that restarted while it rejoined after an override was taken for a fork

State: fixed.

**How it showed.** The simulation found it once it drew overrides at random. The node and one of the old history logged that their ledgers differed, and the old majority could have outvoted it.

**Cause.** An override commits its node's whole log, with entries that the old history never committed. A node that had fetched those entries, but not yet the override behind them, took itself for a member of the old history after a restart.

**Fix.** A node with an empty disk remembers an override like any other. Logs are not compared with a node that knows itself to be overridden; the leader of the new history still compares them before anything is discarded.

**Test.** `TestANodeThatIsRejoiningAfterAnOverrideIsNotTakenForAFork` and `TestRandomFaultsWithOverrides`.

**Independent check.** It read the fix, ran 500 new seeds with overrides, and found nothing.
