# AGENT-309. A model with an undone class was frozen in silence

State: fixed.

**Found by** an independent check.

**How it showed.** After a restore had undone a class, only the turn that learnt said so. The next said that all was well, though the model's teacher had been withdrawn.

**Cause.** The complaint lasted for one turn, and the withdrawal was hidden as in [AGENT-212](AGENT-212-a-fault-hides-a-withdrawal.md).

**Fix.** The complaint lasts until a round has found otherwise.

**Test.** `test_an_undone_class_stays_wrong_and_leaves_no_teachers_behind`.

**Cost.** None.
