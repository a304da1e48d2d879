# AGENT-17. A hospital with `upload = false` takes only 100 shards

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** It worked on 100 of 150.

**Cause.** Only a site that uploaded asked for its kind.

**Fix.** Every site asks.

**Cost.** One more request in each turn of such a site.

**Test.** `test_a_hospital_that_only_receives_takes_all_shards`.
