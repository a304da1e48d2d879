# The seats of a filling shard

On fifteen machines at 60,000 uploads a second, the one goroutine that applies the ledger took 5 to 7 µs an upload. A node that lost half of its processor time could not keep up.
Those profiles were from the first minute, when a shard had a few hundred sites. By the tenth it has 9,000.

## The cause

In a country's catching up, nearly every upload is its site's first to the shard. That path had two costs which a replacement has not.

- The shard's seats were one sorted list, so a new one moved half of the others. At 9,000 that is 54 kB, and none of it is in the processor's cache.
- A search that found no seat tested the slots of both neighbours, since a seat with a flipped bit could have misled it. Only one of them had been prefetched.

## Options

| design | bytes moved for a new seat among 9,000 | outcome |
| --- | --- | --- |
| One sorted list. | 54,000 | As it was. |
| Seats of 8 bytes, and move the shorter side. | 18,000 | Not built. It still grows with the shard. |
| A tree, or a hash table. | next to none | Not built. An expiry and a read go through all seats, and need them side by side and in order. |
| Up to 128 new seats in an order of their own, merged when there are more. | 1,600 | **Chosen.** |

A shard of under 768 sites has one list as before, and so has a shard that is loaded. A seat now holds the complement of its site in two bytes that its slot's number did not need, so a search tests its neighbours without reading their slots.
A merge tests each seat that it compares. Otherwise it could file a wrong one where no search for the real site would meet it.

## What it gains

```sh
go test ./internal/exchange -run XXX -bench BenchmarkFillingShards -benchtime 1x -filling-shards 1000
```

These are microseconds an upload, in two alternate runs each on a busy machine. The two changes were not timed apart, but only the merging can explain the slope.

| uploads that each shard has had | before | after |
| --- | --- | --- |
| up to 3,000 | 4.1, 4.1 | 2.8, 2.7 |
| 3,000 to 6,000 | 6.2, 6.0 | 2.9, 2.8 |
| 6,000 to 9,000 | 7.4, 7.8 | 2.9, 2.9 |

The order in memory reaches no answer. [The test of due slots](expiry-behind-the-step.md#how-we-know-that-nothing-else-changed) merges at random, and 256 of its scripts gave every answer as e1fc4b99 does.

## What is left

| part of an upload | µs |
| --- | --- |
| waiting for the site, the seats and the slot to come from memory, 32 uploads at a time | 0.85 |
| adding the seat and the slot, of which the merges are a third | 0.5 |
| judging | 0.5 |
| weighing, hashing, checksums and the row to save | 0.9 |

An upload reads about 40 lines of the cache that no recent one has. With ten such reads under way at a time, at 100 ns each, the floor is about 0.4 µs. No one part is large enough to halve the rest.
