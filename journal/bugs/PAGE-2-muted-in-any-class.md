# PAGE-2. A class's link listed the sites that are muted in any class

State: fixed.

**Found by** an independent check of the dashboard.

**How it showed.** "1 muted" led to three sites.

**Cause.** The filter knew only the word "muted".

**Fix.** The link filters by "muted in" and its class.

**Test.** `TestAFilterFindsTheMutesOfOneClassAndASiteWithItsRegionsName`.
