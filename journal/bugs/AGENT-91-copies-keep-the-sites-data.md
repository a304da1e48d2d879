# AGENT-91. Every kept model had a copy of the site's data

State: fixed.

**Found by** a reading of the fix.

**How it showed.** A function's source named `cases.npz`. After three trainings there were three copies of it, and there can be ten.

**Cause.** The fix of L-16 keeps every file that may be weights.

**What was tried.** An earlier model's copy shed the files that no training had written. That lost earlier models in two ways ([AGENT-76](AGENT-76-shed-files-end-a-rollback.md)). After a repair, an independent check found a third: weights that a later training was the first to write. So it was taken back, since copies cost only space.

The same reading found that the copies do not count towards `disk`. The manual has said so since release 0.2, and they give way when the disk is nearly full, so that stays.

**Test.** `test_only_the_present_models_copy_has_the_data_that_a_function_names` is expected to fail. `test_a_rollback_puts_back_weights_that_only_a_late_training_wrote` has the third way.

To keep each file once, by its digest, would lose no model. But a kept model is one archive, and that would change the format of the agent's folder, which this release no longer does.

## Since release 0.3

Each file is kept once, as `file-DIGEST`, and a model's archive only lists them. No file is shed, so none of the three losses can return. A rollback checks each file by its digest. An archive that holds its files still opens.
The cost is that one damaged copy spoils every model that needs it. A later model reads the copy again, and mends it if it has that file.
The tests are `test_the_data_that_a_function_names_is_kept_once` and `test_an_archive_of_release_0_3_is_put_back`.
