# PAGE-2. A class's link listed the sites that are muted in any class

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** "1 muted" led to three sites.

**Cause.** The filter knew only the word "muted".

**Fix.** The link filters by "muted in" and its class, by its exact name. Like the count, it leaves out withdrawn and revoked sites.

**Test.** `test_a_link_to_sites_finds_just_those_that_it_counts` and `TestAFilterFindsTheMutesOfOneClassAndASiteWithItsRegionsName`.
