# AGENT-91. Every kept model had a copy of the site's data

State: fixed.

**Found by** a reading of the fix.

**How it showed.** A function's source named `cases.npz`. After three trainings there were three copies of it, and there can be ten.

**Cause.** The fix of L-16 keeps every file that may be weights.

**Fix.** An earlier model's copy sheds the files that no training has written, if the present model's has the same. That one keeps them, since the next training may be the first to write one.

The same reading found that the copies do not count towards `disk`. The manual has said so since release 0.2, and they give way when the disk is nearly full, so that stays.

**Cost.** One copy of each version of the data remains, and such a model is copied once more in each round.

**Test.** `test_only_the_present_models_copy_has_the_data_that_a_function_names`.
