# OPS-56. Nobody was paged while uploads waited for a validation set

State: fixed.

**Found by.** An independent check of restores.

**How it showed.** A restore had created an exchange again, and its uploads waited for the operator. `status --check` passed, and no alert fired.

**Cause.** The note was only in the summary, and an exchange with no receipts never counted as silent.

**Fix.** An awaited set fails `status --check`. Such an exchange counts as silent if it has no receipt.

**Test.** `TestAnExchangeThatAwaitsItsSetIsSilentThoughItKnowsOfNoReceipt`.
