# LEDGER-12. An override can give a second meaning to a version number of the old history

State: open.

**How it showed.** `TestADisasterEndsAsThePlanOfItsOverrideSays` failed in a whole run of the tests, by the new rule that judges clients across an override. The leader was cut off, and the other two gave version 4 of a shard to revision 11.
They were then lost. After the override the old leader served version 4 with revision 10.

**Cause.** An override commits all of the survivor's log, and begins the new history after it. The end of that log may never have been committed, and another leader may have put other entries in its place. It is applied under the old history's numbers.
By reading, this was so at 33f31e5 too.

**Fix.** None has been tried, since it was found late. The survivor cannot tell which of the entries after its commit index were committed. It could give them all up, or begin the new history before them.
Either way a few true receipts would be given up or renumbered, so the plan's count and the comparison with returning nodes must change with it.
The same reading advises one write that replaces those entries by the membership, a rise of the history, their commands, and then the new beginning. Merely cutting them off would lose receipts and revocations, because the commit index lags.

**Test.** `TestAnOverrideGivesNoSecondMeaningToANumberOfTheOldHistory`, which is expected to fail. `logitx torture` reports it as `tail-keeps-numbers`, and fails.
The Go tests that play a schedule with a disaster meet it now and then, so until it is fixed they log that one rule's breach and go on (`withoutKnownBug`). Their faults and seeds are unchanged. An independent reading found that the first form of that exception could hide other breaches.
It now covers only a read after the override that conflicts with what was seen before it, as that reading proposed, and `TestNoOtherBreachPassesForARenumberedTail` holds it to that.
