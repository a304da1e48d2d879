# SITE-49. A new model is called stale after the built-in learner

State: fixed.

**How it showed.** An independent check changed a site from the built-in learner to a model of its own, after a pause longer than the bound. Nothing was uploaded, and `status` asked for a newly trained model.

**Cause.** The record still said that it had been missing, as at any first run, and the spool said that the agent had made a model. So the files were taken for those of the learner's last upload, and got its generation.

**Fix.** The spool's note now says whether the agent's last model came from files.

**Test.** `test_a_new_model_after_the_built_in_learner_is_new`.

**Attack.** An independent check saw the test fail without the fix and pass with it. It found that the new model was still called stale if the record had once been damaged while the site used the built-in learner.
That is fixed (`test_a_new_model_is_new_though_the_record_was_once_damaged_under_the_learner`).
