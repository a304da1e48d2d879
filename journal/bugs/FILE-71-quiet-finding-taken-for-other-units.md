# FILE-71. Cases of asystole were left out as being in other units

State: fixed.

**Found by** an independent check of the fixes for clinics' files.

**How it showed.** Every positive case of that class was dropped, so the model had no number for it.

**Cause.** The fix of FILE-40 went by the spread alone.

**Fix.** A case that varies up to 50 times less is kept, since it cannot outweigh the others. So is one of a class in which most cases are unusual, unless it varies 50 times more. Reference items have no labels, so only that last limit applies to them.

**Test.** `test_cases_whose_finding_is_a_small_or_a_large_signal_are_kept`.
