# RULE-1. A site's warning went while all of its faulty uploads were live

State: fixed.

**How it showed.** A hospital was named for planting findings, or for one class out of order. Its warning went when it had one more model scored, when the other hospitals were scored anew or inherited their scores, or when the validation set was replaced.

**Cause.** The next look had a weaker basis for its comparison, and took finding nothing for an acquittal.

**Fix.** A fault now records the span of revisions that have shown it, and the basis on which it was found. The warning stands while any upload of those revisions is live. Before that it goes only if the span is one revision, and the named upload is found sound on the same basis or the best one. Predictions for a later validation set clear nothing. Each look at a named site also judges its latest model, so that the span takes in a second faulty one.

**Cost.** A saved fault has four new fields. A site that was wrongly named, and can no longer be compared as well as it was, stays named until its next model has replaced its uploads or they have expired. A site that mends one shard stays named for that model's other shards.

**Test.** `TestAWarningStaysWhileTheUploadsThatEarnedItAreLive`.
`TestAWarningStaysForASecondFaultyModel` and `TestPredictionsForANewValidationSetDoNotClearOldUploads` try two ways round the fix.
An independent check found that a late score could acquit uploads with inherited weights, and that an honest hospital kept `offset` after the shifted ones were withdrawn. Both are mended, with tests in internal/node/quality/acquittals_test.go. It also found another escape, which is described in [LIAR-2](LIAR-2-later-score-removes-a-warning.md).
