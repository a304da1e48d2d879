# PAGE-4. A viewer who chose a shard got a raw refusal

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** The page quoted the API's route.

**Cause.** It showed every refusal as it came.

**Fix.** It says what a viewer may not see, and whom to ask. It still offers the search, since it does not know the role beforehand.

**Test.** `test_a_viewer_is_in_until_it_is_revoked`.
