# FILE-80. Large cases of one rare class flattened every class

State: a limit.

**Found by** an independent check of the fixes for clinics' files.

**How it showed.** Six cases of 120 were 40 times larger. In another class, the sick then got 0.33 and the healthy 0.31, and not 0.76 and 0.13.

**Cause.** The fix of FILE-71 let a class explain large signals as well as small ones.

**Fix.** That part is undone, for reference items too. An item that varies eight times more is named and left out, even if that is its finding.

**Test.** `test_a_class_may_explain_small_signals_but_not_large_ones`.

**What stays open.** Such a finding is not learnt from the cases. To keep them is the rule that caused this bug. `test_a_finding_that_is_a_large_signal_is_learnt_from` is expected to fail.

Three further rules were tried on 30 simulated clinics, in each of which 6 cases of 120 are 40 times larger. The features were 32 values and their sizes.

| the large cases are | share of that finding that is found | another class: the sick get | the healthy get |
| --- | --- | --- | --- |
| **left out** | not learnt | 0.61 | 0.14 |
| kept | 0.94 | 0.48 | 0.20 |
| kept for their own class only | 0.94 | 0.50 | 0.19 |
| scaled down to the usual size | 0.34 | 0.61 | 0.15 |

Each either flattens the other class or misses most of the finding. Scaling down finds 0.95 of it if the cases also differ in shape, but the site would then vote in a class of which it may have learnt nothing.

## Since release 0.3

Nothing is misread in silence, since each such case is named. `test_a_finding_that_is_a_very_large_signal_is_named_and_left_out` asserts the limit.
