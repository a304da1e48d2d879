# L-4. Damage to the same rows on every node loses replaced receipts

State: open.

**Found by** a reading of the known issues.

**How it showed.** The archive still has the gap once every member has given what it has. Retries and lists that need those rows are refused until the horizon.

**Cause.** Every copy is gone.

**Fix.** None was tried. A backup could fill the gap.

**Test.** `TestAReplacedReceiptOutlivesDamageToItsRowOnEveryStoreThatHasIt` is expected to fail.
