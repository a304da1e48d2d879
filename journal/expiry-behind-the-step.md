# An expiry that receipts need not wait for

**This is a design, and it has not been built.** [L-55](bugs/L-55-a-huge-expiry-pauses-every-node.md) is open. The question to settle was whether its cure needs a rule of level 3. It needs none, so it can come in any release.

## The pause

```sh
go test ./internal/exchange -run XXX -bench BenchmarkExpiry -benchtime 1x -cpu 8 -expiry-shards 4000
```

Each shard has 10,000 sites and 14 classes, and 99% of the receipts expire in one step. A later step, which ends their payload retention, pauses too.

These are single runs on a busy machine, and two for the first row.

| receipts | cores | the expiry, s | the end of their payload retention, s |
| --- | --- | --- | --- |
| 2 million | 1 | 1.1, 1.4 | 0.28, 0.25 |
| 4 million | 8 | 0.32 | 0.17 |
| 10 million | 8 | 0.89 | 0.47 |
| 40 million | 8 | **2.6** | **1.3** |

A profile of 3 million on one core gave these shares of 650 ns.

| work for each receipt | ns |
| --- | --- |
| hashing its row, before and after | 220 |
| waiting for the slot to come from memory | 170 |
| testing and renewing the slot's checksum | 110 |
| listing its payload, in fresh memory, with its hash | 150 |

No part is large enough for tuning to give a bound. Reading a shard's pages in order beforehand gained nothing: 719 and 540 ns, against 686 and 571.
Counting the stale seats of every shard, which each generation does anyway, takes 9 ns a slot.

## Rules that we rejected

| rule | why not |
| --- | --- |
| Each step ends a million receipts, and an upload first expires its own shard. | It was tried before. Under load, uploads wait for all of the work. |
| A shard keeps its old generation until its turn comes, also in its new versions. | Versions that are made after the step would list stale uploads, and the checker's rule `expires` would have to be weakened. An upload of the new generation would still force its shard. |
| Shards expire ahead of the step. | A model that is exactly at the bound would leave early. |
| A shard saves one row for its expiry, and its slots stay as they are. | The pause is the same as below, and the save is smaller. But every stored slot then needs that row to be understood, in backups and salvage too. |

## The design

What the rules give stays bit for bit the same. Only the moment at which a node's memory is rewritten changes, and that may differ between nodes.

1. The step makes each shard's new version, and goes through the seats, which are 12 bytes each. It marks the stale ones as not live, lists their sites, changes the sites' counts, and reserves their places in the payload retention.
   The shard remembers the version, the generation and the second of that expiry. We estimate 20 ns a slot, or 0.1 s for 40 million on eight cores.
2. A slot is *due* if its seat is not live and its receipt still is. A command that touches such a slot first rewrites that one slot. Its place in the payload retention is its site's place in the shard's list.
3. A reader holds only the read lock, so it is given a copy with the four fields filled in. Every page of a shard that has due slots counts as changed.
4. The node rewrites the rest in pieces of some milliseconds, and gives up the lock in between. A save, a second expiry, a deletion and an erasure finish that work first. So the saved rows and their checksum are as today.
5. The state's hash reads a shard as a reader does. For the payload retention it needs only the last payload, whose slot the step rewrites at once.
6. The end of the payload retention is split likewise. The step takes the list away, and its hashes and uses follow in pieces.

The existing tests can check it: with pieces of one slot, every transcript, hash and simulation must give what it gives today.

## What it needs first

Over fifty lines of the rules read `shard.receipt`, `Exchange.row` or a page directly, and one that was missed would call an expired receipt live. Each must go through `access.go`, with separate ways to read and to change a slot.
`Retains` and `EachUseOf` read whole lists of retained payloads under the lock, and would have to do without the unfinished one. We did not want a change of that reach just before a release, with no time for an independent check.

It would not shorten the work. A node with no idle core would still be slow for some seconds, and a reader that follows a shard still gets a line for each receipt that has ended.
