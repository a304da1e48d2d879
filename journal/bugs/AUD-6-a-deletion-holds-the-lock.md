# AUD-6. Deleting an exchange holds up every exchange's receipts

State: open.

**How it showed.** An independent check read [the table of work under the lock](../work-under-the-lock.md). A deletion takes 0.46 to 0.86 s there, at 2.5 million slots. In proportion, 40 million would take 7 to 14 s, which has not been measured.

**Cause.** `dropSlots` takes each slot out of the state's hash and ends the use of its payload, all within one command.

**What would fix it.** The tombstone could be made at once, and the slots dropped behind the step, [as an expiry's are](../expiry-behind-the-step.md). The hash would then need a sum for each exchange.

**Test.** `TestDeletingAnExchangeDoesNotVisitEverySlotUnderTheLock`, an expected failure. The one command ends 8,192 uses at 8,192 slots, and 32,768 at 32,768.
