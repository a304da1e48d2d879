# L-13. Audit labels of other items muted sound sites and ended the trimming

State: fixed, with a limit.

**Found by** an independent check of the known issues.

**How it showed.** With labels one row off, both sound sites of one class were muted, a faulty clinic lowered another from 0.98 to 0.80, and the command said "The audit protects every class".
After a first fix, one wrong column still muted a lone site or the first of several, labels that came before any upload ended the trimming at once, and so did any labels at level 1.

**Cause.** Protection followed from the number of labels alone, and one site that failed was always taken for a liar.

**Fix.** The leader [judges the labels](../judging-audit-labels.md) by the balances, and a site that fails alone by its own values. At any level it mutes nobody in a class whose labels fit no site.
At level 2 such a class is not protected, and new labels end no trimming until uploads have borne them out. At level 1 a node tries the labels on the uploads first, and refuses them.

**Cost.** Right labels that come before the uploads leave the first of those trimmed, until their shards get another. At level 1 a full set cannot be loaded before the uploads.
The only teacher of a class is not muted if it uploads sound values of other items; the class is then called unprotected. The leader keeps a byte for each upload, class and audit item.

**Test.** `TestAuditLabelsOfOtherItemsMuteNobodyAndProtectNothing`, `TestSwappedAuditColumnsDoNotMuteALoneSite`, and those of `wrong_column_test.go`.

**What remains.** Three cases have an expected failure:

- With under 5 validation cases, a wrong column muted five unscored hospitals in turn in 2 runs of 24. Those two seeds of `TestAWrongColumnWithFewValidationCasesDoesNotMuteUnscoredHospitalsInTurn` fail at e5761b12 too. Nothing was tried.
- Before the first upload, `protected` in quality's JSON goes by the number of labels alone. Only `audit_awaits_uploads` says that they are untested. `TestNoClassIsCalledProtectedBeforeAnyUpload`.
  It would be easy to change, and was left on purpose. The guide and the API of release 0.2 say that the number decides, so a script that checks the field after `audit load` would break. Until the first upload there is no label that it could harm.
- A column whose 0 and 1 are swapped mutes a lone site. That gives the same bytes as a lone site that reverses its values, which must be muted.
  The test of prevalence refuses such a column unless a quarter to three quarters are cases. `TestAnAuditColumnWithZeroAndOneSwappedDoesNotMuteALoneSite`.

These have none:

- Wrong labels that release 0.2 has already taken are called a protection, and end the trimming, until the upgrade is finalized, since level 1 has no place for a verdict. `TestAuditLabelsOfOtherItemsMuteNobodyAtLevel1Either` pins that.
- A wrong column on which no site is good enough to fail is called protected. With four real models, 400 audit items and a class of 2%, that was 22 runs of 30.
  We tried waiting until every class is borne out. That gave none, but right labels of 14 classes then ended the trimming in no run of 30, in place of 27. A doubt for single classes needs a new field in the verdict.
- A wrong column against which only one of several sites speaks does not bring back the trimming.
- With under 20 audit cases, a wrong column can still mute the first of two sound sites to fail, though [a fifth as often](CORE-32-a-reversing-liar-blamed-the-labels.md) as it did.
- The judgement is statistical. Beside very weak clinics a sound site was muted in 6 runs of 80, against 4 with right labels. Right labels can also be [declared wrong](CORE-51-an-unlucky-draw.md).

## In release 0.4

A table is tested on its [check rows](../check-rows.md) before it is taken, and the three expected failures are ordinary tests. A slip that spares the check rows, or half of the rows, is [a stated limit](../../docs/reference/consensus.md#limits).

An independent check then found that such a slip muted all good hospitals beside a weak one. Now [a flat model does not judge a sure one](../check-rows.md#a-flat-model-must-not-judge-a-sure-one); `TestSlippedAuditLabelsDoNotMuteGoodHospitalsInFavourOfAWeakOne` holds that.
