# KNOWN-C10. Deleting the agent's record makes a stale model new

State: fixed.

**How it showed.** With `record.json` deleted, a model that was five generations old was uploaded as new, and `status` said that all was well.

**Cause.** A damaged record took the model's date from the spool, and a missing one did not.

**Fix.** A missing record is treated as a damaged one, if a note in the spool says that the agent has made a model. Without that note, as an independent check showed of the first fix, a first run took the date of an earlier script's model.

**Cost.** If the record is deleted and the model replaced at once, the new model gets the old one's date.

**Test.** `test_a_deleted_record_does_not_make_a_stale_model_new` and `test_a_first_run_does_not_give_a_new_model_the_date_of_a_scripts`.
