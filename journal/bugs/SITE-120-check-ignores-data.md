# SITE-120. `check` ignores `data`

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** It fetched 77 kB under a limit of 20 kB, and counted none.

**Cause.** Only a run kept the count.

**Fix.** `check` obeys it, and adds to it. Beside a running agent it makes only two small requests, which are not counted.

**Test.** `test_check_fetches_nothing_beside_an_agent_or_beyond_the_months_data`.
