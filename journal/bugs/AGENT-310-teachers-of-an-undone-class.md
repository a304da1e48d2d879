# AGENT-310. Later models were credited to an undone class's teachers

State: fixed.

**Found by** an independent check.

**How it showed.** A model that was learnt afresh still named a withdrawn hospital in its record.

**Cause.** The notes of every earlier class were copied, also of one that the exchange no longer had.

**Fix.** Only the exchange's present classes are copied.

**Test.** `test_an_undone_class_stays_wrong_and_leaves_no_teachers_behind`.

**Cost.** None.
