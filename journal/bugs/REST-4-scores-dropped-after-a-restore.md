# REST-4. Sites that connected before the validation set was back lost their scores

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** The set had been replaced after the backup. The sites connected, and then the operator repeated that. A label of 0.042 became 0.881.

**Cause.** A set that the restore had undone got the same final refusal as an older one, and the client let the uploads go unscored.

**Fix.** The list names the set, and its scores get `unavailable` until it is back or another has replaced it. `status` says so. With no list the refusal says that the set may have been undone, and the present client waits if it has ever seen that set. The clients of 0.1 and 0.2 cannot tell, so they get `unavailable` for any unknown set, until the operator gives one or confirms that all has been repeated.

**Cost and limits.** Such a site sends nothing until the operator acts. So does one with an earlier client and a misspelt name.

**Test.** `TestScoresWaitForAValidationSetThatWasUndone` and `test_a_model_waits_for_the_validation_set_that_a_restore_has_undone`.
`test_an_earlier_client_keeps_its_score_on_a_validation_set_that_was_undone` runs the client of release 0.2.
