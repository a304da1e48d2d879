# AGENT-214. A second exchange's watch skipped its patients

State: fixed.

**Found by** an independent check.

**How it showed.** It took the first watch's error rows for its own work.

**Cause.** Both wrote `predictions.csv`, and any row counted.

**Fix.** A table is another exchange's if its last model is only in that exchange's record, or if it has none of this exchange's classes. The default is then `NAME-predictions.csv`, and `--out` is refused.

**Test.** `test_each_exchange_has_a_table_of_its_own`.

**Cost.** A further exchange's table has a new default name.
