# FILE-7. The lead -aVR is read as aVR

State: fixed.

**Found by** an independent check of files.

**How it showed.** The class that shows in it had an AUROC of 0.00.

**Cause.** A minus was dropped like any hyphen.

**Fix.** The lead is negated to match `leads`. Without that setting, the two count as different leads.

**Test.** `test_an_inverted_lead_gets_the_sign_that_is_asked_for`.
