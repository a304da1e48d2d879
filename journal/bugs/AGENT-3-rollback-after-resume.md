# AGENT-3. After `rollback --resume`, the good model is deleted, and `rollback` gives a rejected one

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A clinic went back from model 3 to 1, resumed, and got a bad model 4. `rollback` gave model 3, and model 1 was gone.

**Cause.** Models were kept and chosen by the order in which they were made.

**Fix.** `in-use.json` lists the models as they come into use, and `EarlierModels.install` is the only way in. Rollbacks and tidying follow that list. A folder of release 0.2 gets its list from its numbers and its marker.

**Cost.** An agent of release 0.2 does not see a hold that this release has written.

**Test.** `test_a_rollback_gives_the_model_that_was_in_use_and_not_a_rejected_one` and `test_the_exported_file_follows_a_small_model_of_the_rules`.
