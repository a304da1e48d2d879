# CORE-8. One worthless score suspended the whole audit

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** A site was the first to be scored on a validation set, with noise. A crude liar then went unmuted, and an AUROC fell from 0.97 to 0.29.

**Cause.** The fix of L-47 suspended the audit while the validation labels were merely unproven, which one site can bring about.

**Fix.** That state now decides only calibrations. It takes three judges to suspend the audit, as before.

**Test.** `TestOneWorthlessScoreDoesNotSuspendTheAudit`.
