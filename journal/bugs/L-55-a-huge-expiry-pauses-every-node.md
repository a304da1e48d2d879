# L-55. A huge expiry pauses every node, with L-33

State: fixed.

**Found by** [the runs at national size](../state-at-national-size.md). L-33 is the rate, and L-55 the run that passed 3 s.

**How it showed.** The step in which 99% of 40 million receipts expired took 5.1 s on four cores. Nothing is lost. The 6% of an ordinary generation took 0.4 s.

**Cause.** One step of the clock rewrote every slot that expires, with its hashes and checksums, at about 0.5 µs of one core each.

**An attempt that failed.** We let each step end only a million receipts, shard by shard. No version may list a receipt that is past the bound, so a record of uploads first expires the shards that it touches.
A prototype ran the rules alone on three cores, with 20 million receipts in 4,000 shards, of which 99% expired. Uploads for random shards came at a steady rate, in records of 50, and all that were due were answered together, as on a node. These are single runs.

| rule | uploads a second | first step, s | longest wait of an upload, s | until all had expired, s |
| --- | --- | --- | --- | --- |
| one step, as now | any | 2.4 | 2.4 | 2.4 |
| a million in each step | 100 | 0.15 | 0.4 | 7.4 |
| the same | 2,000 | 0.13 | 6.5 | 8.8 |
| the same | 25,000 | 0.16 | 9.5 | 9.9 |

It helps only a nearly idle cluster. Under load the uploads touch every shard at once, and so wait for all of the work. In pieces that took four times as long, probably since the list of retained payloads is copied as it grows.
At best it would take as long as now. Readers would also have to wait for their shards' turn, so the rule was left as it is.

**Fix.** [The step touches no slot](../expiry-behind-the-step.md). It changes the seats and the counts, and each node rewrites the slots afterwards, in pieces. For 40 million it takes 0.13 s on five cores.

**Test.** `TestTheSlotsThatReceiptsWaitForAfterAnExpiryDoNotGrowWithTheSites` counts slots, since the pause itself takes gigabytes to show. `BenchmarkExpiry` times it.
