# PAGE-4. A viewer who chose a shard got a raw refusal

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** The page quoted the API's route.

**Cause.** It did not know its user's role, and showed every refusal as it came.

**Fix.** A first fix only reworded the refusal. The overview now has the role. A viewer is offered no search, and gets the figures of a shard that it chooses.

**Test.** `test_a_viewer_is_in_until_it_is_revoked`.
