# REST-7. A longer period in the list discarded the work of clients with no proofs

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** The exchange had been at generation 16. Three sites of release 0.1 got `future_generation`, and dropped uploads that had had receipts.

**Cause.** The bound on claims divided the lost time by the present period, which the list had just lengthened.

**Fix.** It uses the shortest period since the restore. A list from level 2 also has the generation itself.

**Test.** `TestALongerPeriodDoesNotShrinkWhatMayBeClaimed`.
