# FILE-71. Cases of asystole were left out as being in other units

State: fixed.

**Found by** an independent check of the fixes for clinics' files.

**How it showed.** Every positive case of that class was dropped, so the model had no number for it.

**Cause.** The fix of FILE-40 went by the spread alone.

**Fix.** A case that varies up to 50 times less is kept, since it cannot outweigh the others. So is a fainter one of a class in which most cases are unusual.

**Test.** `test_a_class_may_explain_small_signals_but_not_large_ones`.
