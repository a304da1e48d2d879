# LEDGER-13. A bad sector at the survivor of an override could undo the override

State: fixed.

**How it showed.** An independent check overrode at one node and got receipts there. That node then restarted with a sector of its state that could not be read for 30 s, while the two nodes of the old history ran.
They told it that it could be spared (KNOWN-A21). It set its state aside, was readmitted by the old leader, and had its log overwritten. Status said that all was well, and the receipts were gone.
If the old nodes had already heard of the override, they said yes all the same, and no node was left with the new history.

**Cause.** A node knew its lineage only from its log and state, and the question did not ask about lineages.

**Fix.** Before it acts on an override, a node records the lineage in the name of an empty file beside its log. It is spared only on the word of a node of that lineage or a later one, and a node that is left behind or in doubt gives no such word.
A node whose log or state turns out to be damaged starts as one that has heard of that override, so it stops the old history instead of rejoining it. The question also no longer goes to machines that the node's file lists as removed.

**Cost.** The ledger's directory has a new kind of file, and the service is now `ledger/spare/2`.

**Test.** `TestTheSurvivorOfAnOverrideIsNotSparedByTheNodesThatItLeftBehind` and `TestTheSurvivorOfAnOverrideDoesNotRejoinTheOldHistoryOnceItsLogIsLost`.
