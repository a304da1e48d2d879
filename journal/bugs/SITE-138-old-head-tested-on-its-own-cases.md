# SITE-138. After a rollback, a head was tested on its own cases

State: fixed.

**Found by** an independent check of sites.

**How it showed.** A clinic added the column `patient`, learnt, went back to its first model and resumed. That stayed at a true AUROC of 0.76, where it would have reached 0.91, and `status` reported 0.99.

**Cause.** The record named the cases of the later head. A lost record names none, with the same effect.

**Tried.** The names were dropped when the exported file changed. With no names, a head was tested again only if it gave its recorded loss, and otherwise that loss stood. The clinic above then reached 0.91.
But one added case changes the loss. An independent check added easier cases after a rollback, and a worse model passed in 3 runs of 5: the AUROC fell from 0.95 to 0.90. So that was undone.

The cure is to keep the names with each model. That changes the format of the agent's folder, which this release no longer does. They must not go into the exported file, since they are hashes of patients' paths.

**Test.** `test_a_head_whose_cases_are_not_noted_is_tested_again_only_on_the_same_ones` is expected to fail where the cases have been divided afresh.

## In release 0.4

The names of cases [play no part](../contest-of-heads.md#without-the-names-of-cases) any more, and the file itself notes all that is needed. `test_a_head_whose_cases_are_not_noted_is_tested_again_only_on_the_same_ones` passes, and so does `test_a_model_that_has_seen_the_held_out_cases_does_not_keep_out_a_better_one`.
