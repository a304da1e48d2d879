# SITE-136. Cases under new names kept a worse triage model, and `status` called it better

State: fixed. Easier cases are a limit.

**Found by** an independent check of the site agent.

**How it showed.** A clinic saved its cases again under other names. Its model stayed at a true AUROC of 0.76, where it would have reached 0.91, and `status` reported 0.97 or more.

**Cause.** New names divide the cases afresh, and the kept head's cases are known only by name, as in [SITE-3](SITE-3-files-of-one-name.md). So it was tested on cases that it had been fitted to.

**Fix.** If about as many cases have nearly all other names, the kept head is not tested again. Its recorded loss then stands, as after any other change of the split.

| also tried | result |
| --- | --- |
| The same once a tenth of the names have changed | An independent check rolled a table on to easier cases. A worse model beat the recorded loss in 2 runs of 3, and the AUROC fell from 0.92 to 0.85. |
| Also asking that the exported head, which has seen all the cases, does far better than its twin | It noticed only 28 of 100 simulated renamings. |
| To know a case by its content | Not built. It would miss a conversion, which is the usual reason for new names. |

**Cost.** A site that really replaces nearly all its cases, by about as many, is judged by the recorded loss too. If the new ones are easier, a worse model can pass.
An independent check saw that in 6 draws of 6, where it had been 3 without the fix, and a class lost 0.06 of AUROC. The fix stays, since the first bug cost 0.15, lasted, and made `status` lie. `test_a_kept_head_is_tested_again_on_as_many_other_patients` is expected to fail.

**Test.** `test_a_kept_head_is_not_tested_on_its_own_cases_under_new_names` and `test_a_kept_head_is_tested_again_on_other_patients`.

**What stays open.** If only some cases are renamed, they still flatter the kept head. That case of the first test is expected to fail.

## In release 0.4

The names of cases [play no part](../contest-of-heads.md#without-the-names-of-cases) any more. `test_a_kept_head_is_not_tested_on_its_own_cases_under_new_names` passes for a partial renaming too, and `test_a_model_that_has_seen_the_held_out_cases_does_not_keep_out_a_better_one` shows the gain.
A worse head can still pass on easier cases. `test_simulated_sites_lose_no_more_than_the_known_limits` has the bound.
