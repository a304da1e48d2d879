# SITE-134. After a restore, another validation set can take an undone one's name

State: open.

**Found by** a check of whether anything that a site saves can be used with the wrong validation set.

**How it showed.** A restore undid the set `spring`, and other labels of the same size were then given under that name. The site sent its saved predictions again, and its weight fell to 0.

**Cause.** Saved predictions name their set, and the record of what a thing was made for has no more of it. That is enough otherwise:

| change | what keeps the predictions out |
| --- | --- |
| The set is replaced | The cluster refuses another name, and never lets a name have other labels. |
| The exchange is created again | The record has the exchange's identity. |
| A restore is followed by a set of a new name | The name. |
| Other items are pinned for the set | The agent's passes and scores are keyed by the digest of the set's list. |

**Why it is not fixed.** After the restore nothing knows the labels that the name had. A site must not be told their digest, since it could test guesses by it, and the list of revocations has no field for it. The digest of the items would serve only for a set that is pinned, and the spool has no column for it. Both are stored formats, which this release no longer changes. Nothing was built.

**Test.** `test_saved_predictions_are_not_scored_on_another_validation_set` has the second and third rows, and this case as an expected failure.
