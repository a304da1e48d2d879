# RULE-5. Enrolling a site again with another kind or region reported success, and changed nothing

State: fixed.

**How it showed.** A hospital had been imported as a clinic. Importing the corrected file said "1 sites are enrolled", and it stayed a clinic. An import also counted a revoked site as enrolled.

**Cause.** The same name and token passed for a repeat, whatever else differed.

**Fix.** Another kind or region is refused as `exists`, with the way out. `site import` names the revoked sites of its file and fails, as `site add` does; the other rows are enrolled all the same.

**Cost.** A rule of the ledger has changed, so an older log with such an entry would replay differently.

**Test.** `TestEnrollingASiteAgainAsSomethingElseDoesNotReportSuccess`.

An independent check read the fix and found nothing.
