# FILE-80. Large cases of one rare class flattened every class

State: partly fixed.

**Found by** an independent check of the fixes for clinics' files.

**How it showed.** Six cases of 120 were 40 times larger. In another class, the sick then got 0.33 and the healthy 0.31, and not 0.76 and 0.13.

**Cause.** The fix of FILE-71 let a class explain large signals as well as small ones.

**Fix.** That part is undone, for reference items too. An item that varies eight times more is named and left out, even if that is its finding.

**Test.** `test_a_class_may_explain_small_signals_but_not_large_ones`.

**What stays open.** Such a finding is not learnt from the cases. To keep them is the rule that caused this bug. `test_a_finding_that_is_a_large_signal_is_learnt_from` is expected to fail.
