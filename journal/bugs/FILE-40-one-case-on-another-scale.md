# FILE-40. One case on another scale flattened the triage model

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** With 1 to 12 of 120 cases in microvolts, the model gave the sick and the healthy 0.19, and nothing was said.

**Cause.** The scales were compared on 24 cases, and only a fifth of them together counted.

**Fix.** Every array and record among the cases is compared with the others. One that varies eight times more, or far less, counts as unreadable, in `check` too, [unless that is its finding](FILE-71-quiet-finding-taken-for-other-units.md).

**Cost.** Each round reads those files again.

**Test.** `test_one_case_on_another_scale_is_named_and_left_out`.
