# FILE-121. The lead "V1 -Ref" was read upside down

State: fixed.

**Found by** an independent check of files.

**How it showed.** With `leads = ["V1"]`, the signal was negated with no message. So was `aVL (-30°)`, while `aVR (-)` was not.

**Cause.** Every hyphen between a space and a word was taken for the minus of `ECG -aVR`.

**Fix.** Such a hyphen is a minus only if the lead's own name comes after it, and not before it.

**Test.** `test_a_hyphen_that_joins_a_leads_name_to_a_later_word_is_no_minus` and `test_leads_that_name_their_reference_are_read_upright`.
