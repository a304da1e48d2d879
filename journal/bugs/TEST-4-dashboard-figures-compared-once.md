# TEST-4. A test of the dashboard compared a page that lags with the cluster's newest figures

State: probably fixed.

**How it showed.** `test_the_consensus_is_seen_to_improve_and_then_to_fall` failed once in a whole run of the suite, and then passed 26 times alone. Its message was not kept.

**Cause.** By reading only: the page is refreshed every 2 s, and the test compared it once with `exchange quality`, just after a training that may still have been changing the figures.

**Fix.** The test waits until the table and the chart show the cluster's figures, with the same tolerance. It allows 10 s for that, where it had allowed none.

**Test.** The same one.
