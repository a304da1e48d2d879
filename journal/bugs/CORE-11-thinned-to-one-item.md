# CORE-11. Appending one class thinned some predictions to one item

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** Clinics that kept 409 items had one left after an append, and the faulty ones among them were not all named.

**Cause.** The fix of CORE-4 took the largest divisor within the bound, and 409 is prime.

**Fix.** It takes the smallest divisor from the bound up, unless that is over eight times the bound.

**Cost.** Such a clinic's predictions can take 32 KiB until its next score.

**Test.** `TestASmallAppendKeepsPredictionsThatNoDivisorSuits`.
