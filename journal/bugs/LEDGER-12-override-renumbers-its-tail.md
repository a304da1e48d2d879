# LEDGER-12. An override can give a second meaning to a version number of the old history

State: fixed.

**How it showed.** `TestADisasterEndsAsThePlanOfItsOverrideSays` failed in a whole run of the tests, by the new rule that judges clients across an override. The leader was cut off, and the other two gave version 4 of a shard to revision 11.
They were then lost. After the override the old leader served version 4 with revision 10.

**Cause.** An override commits all of the survivor's log, and begins the new history after it. The end of that log may never have been committed, and another leader may have put other entries in its place. It was applied under the old history's numbers.
By reading, this was so at 33f31e5 too.

**Fix.** The override's one write now also puts a prefix before each command that is not known to be committed. Such a command does all that it did, but takes its version numbers and calibration ids
from the 2^21 numbers just below the new history's, which no other history reaches. The entries keep their places and terms, so the fork, the plan's count and `Genesis` are as they were.
An entry is known to be committed if the node's commit index or state covers it, if a peer has claimed the same log hash at or after it, or if the node was the only voter.

Three other designs were rejected. Cutting the entries off loses receipts and revocations, because the commit index lags. Putting the new membership before them voids every record among them, since a record counts only in the epoch of its holders.
And raising the history before them gives a site that they enrol another serial than its uploads carry, and puts receipts that they end above the floor below which content is known to be gone.

**Cost.** Commands have a fourth format, which older data does not contain. A receipt that only the lost nodes knew to be committed is kept under a new id, which its site finds when it looks its receipts up again.
If such a node returns after all, it keeps its ledger and waits for the operator, as one with later entries does, and `logitx node salvage` lists the old ids. Before, it rejoined by itself.

**Test.** `TestAnOverrideGivesNoSecondMeaningToANumberOfTheOldHistory`, `TestAnOverrideMarksJustTheCommandsThatAreNotKnownToBeCommitted`, `TestAnOverrideKeepsTheNumbersThatASoleVoterHasGiven`,
`TestANodeKeepsItsLedgerIfAnOverrideHasRenumberedWhatItCommitted` and `TestACommandInDoubtIsNumberedBetweenTheTwoHistories`. The simulation's runs with overrides have a new rule, "two meanings".
Torture no longer excuses this breach, so `TestNoOtherBreachPassesForARenumberedTail` has gone with the excuse.

**An independent attack** found no second meaning. It found that a second override ignored what its peers knew to be committed, and so renumbered more than it had to, which is mended (`TestASecondOverrideMarksNothingThatAPeerKnowsToBeCommitted`).
It also found that a returning node discarded its ledger after all, and with it the list of the old ids, once the marked entries had been trimmed. The membership now records where the marks are (`TestANodeKeepsItsLedgerIfARenumberedEntryHasSinceBeenTrimmed`).
