# LEDGER-16. An old disk matched a deposited marker once the node had been started on it

State: fixed.

**How it showed.** Found by an independent tester of the ledger. A node deposited its marker, but its machine did not reboot. Its disk was then restored from a backup, and it was started once out of its holder's reach.
At its second start the deposit was accepted. With a node that lagged it served an old version, lost receipts, and gave a receipt's id to another upload.

**Cause.** Erasing the marker only lowered its trust, and left the stamp in the file. Each write to the log names the stamp that the marker held before it, and every start writes once.
So that write put the deposited stamp on whatever disk was there.

**Fix.** A process that finds a void marker forgets its stamp, just as if the machine had rebooted.

**Cost.** After a reboot that was called off, as after a real one, the deposit serves only the first start.

**Test.** `TestAStartOnAnOldDiskDoesNotMakeItMatchADepositedMarker`. The simulation's marker had the same fault, but its random runs never drew that order.
`TestAnOlderImageDoesNotMatchTheMarkerAtItsSecondStart` now plays it. The Spin model has not been changed.

**Tried on the real system.** An independent tester saw the first script hold twice, and still break the old code.
