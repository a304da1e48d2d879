# L-14. Honest shifted models with no score yet are muted

State: open.

**Found by** a reading of the known issues.

**How it showed.** Of two hospitals with the same shifted model, the audit mutes the one that has no score.

**Cause.** Only a score gives the calibration that undoes a shift, and a receipt keeps the one that it was issued with.

**Fix.** None was tried. A site's first score could lift its mutes.

**Test.** `TestAnHonestShiftedModelIsNotMutedBeforeItsFirstScore` is expected to fail. It does not cover blind hospitals that upload before a specialist is scored.
