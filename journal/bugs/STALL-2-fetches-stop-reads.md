# STALL-2. The peers' fetches could stop all reads on a congested link

State: fixed.

**How it showed.** In three of eight runs of seed 330108601, not even eight shards' labels came in 20 s.

**Cause.** A peer's fetch was sent after half a second whatever the link's budget said, and its bytes were still added to the debt. Sixteen open fetches added more than the limit paid off,
and readers go on only when the debt is zero.

**Fix.** All fetches together take one turn among the readers. Bytes that are sent out of turn are not charged.

**Test.** `TestThePeersFetchesDoNotStopReadsOnACongestedLink`.
