# STALL-3. On a link that stayed narrow, reads got too little and their limit swung

State: partly fixed.

**How it showed.** In seeds 220106007 and 6100170, only about a third of 400 shards' labels came in the 20 s that torture allows, although the links could carry them all.

**Cause.** The limit on reads fell to a quarter of the payloads at every late receipt. It then grew tenfold in a calm second, until the waiting reads flooded the link again.

**Fix.** While the probes still queue, the limit moves by 4 to 6% a round, by whether any receipt takes over 0.45 s. Payloads are not pushed to a node that says that it is out of sync,
and the Go client sends nothing new behind an overdue upload.

**Cost.** On such a link uploads lose about a third of their rate to the reads. The probes carry one more figure. Its slow fall was one cause of [STALL-10](STALL-10-narrow-link-that-receipts-need.md).

**Test.** `TestLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs`, which `make test` runs alone, and the two seeds.

**What stays open.** There is little slack. With four of those tests at once on nine cores, the challenge took about 16 to 19 s before the fixes of STALL-10, and 15 to 17 s after them.
Seed 220106007 then failed 1 run of 2, by the labels of one shard in 400. No receipt was late in it.
It passed [its last 16 runs](../stall-runs.md), but nothing has been done since that is aimed at this bug.
