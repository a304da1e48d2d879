# CORE-10. A weak site bore out audit labels that were a row off

State: fixed.

**Found by** an independent check of the fixes, before any release had them.

**How it showed.** The validation set had twice the share of cases that the reference set had. Beside one weak, unscored site, wrong labels muted the sound ones.

**Cause.** A balance is the gain over a guess from the validation set, so knowing the true share of cases counted as support.

**Fix.** The verdict first takes off what the best constant would gain.

**Test.** `TestASiteThatKnowsOnlyThePrevalenceBearsNoLabelsOut`.
