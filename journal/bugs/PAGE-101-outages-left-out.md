# PAGE-101. "Last upload" left out outages of the cluster

State: fixed.

**How it showed.** After three minutes without a majority, an offline clinic had uploaded "just now".

**Cause and fix.** See [how-long-ago.md](../how-long-ago.md).

**Test.** `TestTheTimeSinceAReceiptIncludesOutages` and `test_the_time_since_an_upload_includes_an_outage`.
