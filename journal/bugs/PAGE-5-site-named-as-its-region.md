# PAGE-5. A site with the name of its region never showed its details

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** Choosing it listed the region's sites.

**Cause.** Both links used the bare name as their filter.

**Fix.** That of a site begins with "site:", and that of a region with "region:". Names that differ only in a hyphen are told apart.

**Test.** `test_a_link_to_sites_finds_just_those_that_it_counts` and `TestAFilterFindsTheMutesOfOneClassAndASiteWithItsRegionsName`.
