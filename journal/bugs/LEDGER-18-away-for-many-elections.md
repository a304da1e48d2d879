# LEDGER-18. A sound node that had been away for over 256 changes of leader was called diverged

State: fixed.

**How it showed.** Found by an independent tester of the ledger. One node was stopped, and the leader was restarted 262 times while the log was trimmed. When the node returned it stopped for good, and the cluster began a new history.

**Cause.** An ancestry kept only the last 256 terms, and since KNOWN-B6 a log from before them counted as a fork.

**Fix.** An ancestry keeps every term in which a command was committed, so any log can be compared.

**Cost.** The ledger's mark grows by 24 bytes with each such term, for as long as the cluster lives. It is copied for each batch of entries, and saved with the state. After 10,000 changes of leader that is 240 KB.
The effect of a mark of that size on the highest rate has not been measured. A cluster that is restored from a backup begins afresh.

**Test.** `TestASoundNodeRejoinsHoweverOftenTheLeaderHasChangedSince`. `TestAnAncestryTellsForksFromPrefixes` again demands that every prefix be accepted, and `TestAForkIsFoundHoweverOftenTheLeaderHasChangedSince` passes unchanged.

**Tried on the real system.** An independent tester saw the absent node take a snapshot after 262 elections, with no new history. A real fork of that age was not tried.
