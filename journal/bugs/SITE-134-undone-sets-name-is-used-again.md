# SITE-134. After a restore, another validation set can take an undone one's name

State: fixed at level 3, and a limit for clients of release 0.3.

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

## Closing

A set has a mark: a MAC of its labels under the exchange's key, which a backup has and a site has not. The Python client saves it with its predictions, and other labels under the same name refuse them.
The manifest is not part of it, since that is pinned later than the set is given. The mark also names its key, so that an exchange which a list has created again refuses nothing wrongly.
The first version made a first set's mark before the exchange had its key, so a site could have tested guesses by it. `TestASetsMarkNeedsTheExchangesKey` caught that.
`test_saved_predictions_are_not_scored_on_another_validation_set` now passes in every case. A client of release 0.3 sends no mark.

## Clients of release 0.3

This is a limit. Take two lost histories, in which `spring` had different labels, and one backup from before both. The operator gives the first history's labels again under that name.
The restored cluster has the same state in both cases, and the client of 0.3 sends the same bytes, since its spool holds only the name. The predictions must be scored in the first case, and must not be in the second.
To refuse every unmarked score on a set that was given after a restore would cost each sound site its weight whenever the operator repeats a set, as the guide tells them to. A refused site has no weight until its next model either, so nobody would gain.
With a log backup the name stays taken. `test_a_client_of_0_3_is_scored_on_whatever_labels_take_an_undone_sets_name` asserts both cases with the real client of 0.3.
