# An expiry that receipts need not wait for

One step of the clock used to rewrite every slot that expired, and every node [paused for it](bugs/L-55-a-huge-expiry-pauses-every-node.md) at the same entry.
The slots are now rewritten behind the step. No rule, hash or saved row has changed, so this holds at every level and beside older releases.

## The pause as it was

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

Only the moment at which a node's memory is rewritten has changed, and that may differ between nodes.

1. The step makes each shard's new version, and goes through the seats, which are 12 bytes each. It marks the stale ones as not live, lists their sites, and changes the sites' counts.
   The shard remembers the version, the generation, the second and the level of that expiry.
2. A slot is *due* if its receipt still says that it is live, and is older than that version and past that bound. The seat's checksum covers the same fact a second time.
3. A reader is given a copy with the four fields filled in. Every page of a shard that has due slots counts as changed.
4. An upload that takes a due slot, or a step that frees one, first rewrites that one slot and sets its payload aside.
5. A save rewrites the rest first, one shard or 4,096 slots for each processor at a time. After each piece it leaves the lock alone for twice as long as it held it.
6. A window of retained payloads keeps the sum of their hashes and, from half a million, a tally by site. So it closes without reading them. The goroutine that tells the payload store lists them afterwards, with no lock, and in the ledger's order.

### What the review of the first design changed

| the first design | what was wrong | what was built |
| --- | --- | --- |
| The step reserves places in the window's one list. | That is an allocation of 1.8 GB under the lock, which must be cleared if the heap has had that memory before. | A window is a list of runs, one for each shard's expiry. The store joins them, so its rows are as before. |
| The uses of a closed window end in pieces, like the slots. | A partition that moved in between would have had its uses counted without them, and then ended. That frees payloads which are in use. | The window takes its place in the ordered list of uses at once, and is only read later. |
| Each of fifty readers is changed. | One that was missed would call an expired receipt live. | `shard.receipt` and `Exchange.row` give the right answer, and only the few writers ask for the stored slot. |
| A payload is read from its slot when that is rewritten. | Its charge for appended classes depends on the level, which may rise in between. | The expiry remembers the level. |
| Only the state's lock guards the rewriting. | The applier walks all slots with no lock when a partition moves, since it had been the only writer. | A second lock, which readers do not take. |

The first build let `Checksum` rewrite what was due. An independent check saw that the log backup calls it under the read lock, where that would have raced with every reader.
`Checksum` now only reads, and the log backup has the slots rewritten in pieces first. So after an expiry of millions, the confirmation of an act waits for those seconds.

## What it gains

These are single runs on five cores of a busy machine, with the command above.

| receipts | build | the expiry, ms | the end of their payload retention, ms | the longest piece, ms |
| --- | --- | --- | --- | --- |
| 4 million | before | 394, 383 | 139, 272 | |
| 4 million | after | 17, 19, 24, 34 | 6, 6, 16, 8 | 7, 8, 19, 16 |
| 40 million | after | 129 | 75 | 19 |

The benchmark begins a generation at every step, so the last step also counts the seats of all shards. At 40 million that is most of its 75 ms.
The step reads the 480 MB of seats twice and writes 160 MB of sites, which memory of 20 GB/s would do in 55 ms.

`test/lab/scale/grow.sh 200` has a real node on four cores expire 40% of 6.4 million receipts under 2,000 uploads a second. In one run each, the longest gap between receipts fell from 505 ms to 55 ms, and the p99 from 80 ms to 27 ms.
Both builds also had a gap of about 0.6 s, 6 s after that script's restart. It does not coincide with an expiry. We suspect the payload store's long lists of tiny payloads, whose copying delays the garbage collector.

The work has not become less. In pieces it held the lock for 0.6 to 0.9 s in all for 4 million, since a piece waits for its slowest processor.

## How we know that nothing else changed

`TestNoAnswerDependsOnWhenDueSlotsAreRewritten` plays random scripts at every level, with fifteen kinds of command, each of which must meet due slots. After each command it asks for lists, changes, earlier versions, slots, counts and the payloads in use.
One state rewrites at once, one as late as it can, and one at random, with saves and restarts. `TestDueSlotsGiveTheHashesUsesAndRowsOfRelease03` pins what release 0.3 gives for twelve scripts.

We also ran the scripts on the code that rewrites within the step. All answers of 640 scripts were the same as at e1fc4b99, and the hashes, uses and rows of over 600 more were those of release 0.3.
Of nine planted mistakes, the tests find eight. The ninth changes no result.

## What can still pause a node

| case | pause |
| --- | --- |
| An erasure, a declared loss or a deletion comes while slots are due. | It rewrites the rest at once. It also reads every retained payload, as it always did. |
| A shard's next expiry, or the end of the payload retention, comes before its slots have been rewritten. | Those shards are rewritten at once. It takes a generation or a retention of a few seconds. |
| A shard had only stale receipts, and gets an upload. | The sites' counts change one by one, for each such shard. |
