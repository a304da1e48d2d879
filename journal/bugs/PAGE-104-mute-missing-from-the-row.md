# PAGE-104. A mute was missing from a site's row and from the warnings

State: fixed.

**How it showed.** A hospital that was muted in every class still had its weight and shards, and the warning advised checking that it uploads.

**Cause and fix.** The census counted uploads that abstain from every class. It no longer does, and the row and the warning name the mute.

**Test.** `test_a_mute_shows_in_the_row_and_in_the_warnings`.
