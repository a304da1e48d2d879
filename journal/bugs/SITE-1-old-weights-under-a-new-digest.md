# SITE-1. A running agent uploads the old model's predictions as a new model, or another exchange's

State: fixed.

**How it showed.** A Python function imported a package that loaded its weights. After they were replaced, the new revision still had the old logits, and a restart did not mend it. With two exchanges that each had a `mynet.py`, the second uploaded the first's values. `import os, mynet` hid changes to `mynet.py`.

**Cause.** All functions ran in the agent's own interpreter, which keeps every module that it has imported. The search for helpers read one name of an import, in one file.

**Fix.** A function runs in a process of its own, which is started afresh when the model's files change. The files are looked at again after every batch of items, and a batch during which one changed is dropped. A model is dated by the digest of the files that were loaded. Imports are found by parsing, through packages and relative imports. Outputs that earlier releases saved are discarded, since they may be under the wrong digest.

**Cost.** Each function takes one more interpreter. An updated agent computes all its outputs once more. A model that has files which were not noticed before gets a new digest. It keeps the date of the last model in the record, even if it was replaced while the agent was being updated. A function may no longer write a file that counts as its weights.

**Test.** `test_new_weights_that_a_package_loads_are_the_ones_that_predict`, `test_each_exchanges_function_gets_the_helper_that_is_beside_it`, `test_a_helper_is_noticed_wherever_it_stands_in_an_import`, `test_a_change_deep_in_a_package_beside_the_function_is_noticed`, `test_weights_that_are_replaced_during_a_pass_are_not_mixed_with_the_old`, `test_a_function_that_crashes_is_reported_and_started_again` and `test_a_function_ends_with_an_agent_that_is_killed`, in python/tests/test_agent_models.py.

**An independent check** found that this new digest made a stale model young, which is why it now keeps that date (`test_an_update_that_finds_more_of_a_models_files_does_not_make_it_new`, in test_agent.py).
