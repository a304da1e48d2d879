# SITE-46. A table with only the 1s filled in gives a model that flags the healthy

State: fixed.

**How it showed.** An independent check left the cells empty where a case lacks a class. The new model flagged 51% of the unaffected patients, and `check` and `status` approved.

**Cause.** An empty cell means "not known", so the table had no negative case, and nothing objected.

**Fix.** `check` and each round refuse a table in which a class has cases and none without, and say what to write.

**Test.** `test_a_table_with_only_the_ones_filled_in_gives_no_model_that_flags_everybody`.

**Attack.** An independent check saw the test fail without the fix and pass with it. It also ran a table of 1s with a single 0 in each class, held out or not, beside an honest teacher, and the model flagged under a tenth of the unaffected patients in the class that was measured.
