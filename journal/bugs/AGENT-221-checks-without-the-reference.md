# AGENT-221. The check of units lapsed while the reference folder was away

State: fixed.

**Found by** an independent check.

**How it showed.** An ECG that was a thousand times too large got a score.

**Cause.** A patient was held against reference items, and passed if there were none.

**Fix.** A triage model states what its cases were like, under `learnt_from`. A model that does not waits for the reference items, unless the file is an image that is resized anyway.

**Test.** `test_a_record_in_doubt_has_no_flag_and_none_is_scored_unchecked` and `test_a_model_that_states_nothing_scores_only_what_the_reference_items_bear_out`.

**Cost.** Each export reads about a dozen cases once more. A site's own model scores no record or array while the folder is away.
