# REST-43. In a rolling upgrade, a site was shown as being refused after it had had receipts

State: fixed. Found by an independent check of the fix of [PAGE-8](PAGE-8-refusal-hidden-by-a-slow-clock.md).

**How it showed.** A site had a receipt and a refusal at a new node, and then three receipts at a node of release 0.2. The overview said `being_refused`.

**Cause.** Such a node does not tell the others when it gave a site a receipt.

**Fix.** It can be a member only below level 2. There a receipt that is newer by the ledger's clock ends the warning too, as it did in release 0.2.

**Cost.** Until the upgrade is finalized, PAGE-8 can still hide the warning.

**Test.** `TestAReceiptFromAnEarlierReleaseMendsARefusal`.
