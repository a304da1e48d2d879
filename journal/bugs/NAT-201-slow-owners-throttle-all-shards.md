# NAT-201. With a zone dead, slow owners throttle the uploads to all shards

State: open.

**How it showed.** An independent check played `country.toml` without scores on fifteen machines, at 30,000 uploads a second, and killed the leader's zone. Sites waited 13 to 23 s, while the survivors had idle cores and disks. That was release 0.4.
[Later runs](../where-the-time-goes.md), with a higher floor, had gaps of up to 7.6 s.

**Cause.** A node has one in-flight limit. With a zone dead, some shards need a slow owner for every receipt, and their late answers lower the limit for the other shards too. This was taken from dumps and metrics, and has not been confirmed by a change.

**What would fix it.** Each group of owners could have a limit of its own.

**Test.** `TestSlowOwnersOfSomeShardsDoNotThrottleTheUploadsToOthers`, an expected failure, shows the mechanism at one gate with modelled owners. Those that take 50 MB/s alone get 4 MB/s beside slow ones. The waits themselves need `country-unscored.toml` and the loss of a zone.
