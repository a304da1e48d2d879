# The state at national size

The aim is 32,000 sites and 40 million live uploads on one ledger. An earlier experiment stopped at 25 million: an expiry of 40% paused every
node for 10 s, a restart took 100 s, `status`, `backup` and `export` failed, and a save of 40 million expired receipts panicked at Pebble's
limit of 4 GiB for a batch.

The figures below are single runs on four cores of a busy shared machine, with the data in memory, 4,000 shards of one item and 14 classes.
The load shared those cores, and the one node held every payload. With zones it would hold a fifth, on eight cores. `test/lab/scale` has the tool and its scripts.

| at 40 million | aim | found |
| --- | --- | --- |
| gap when 6% expire | | 0.4 s |
| gap when 40% expire | 1.5 s | **2.1 s** |
| the step in which 99% expire, with the rules alone | 3 s | **5.1 s**; its save took 25 s beside the commands |
| restart after a kill | 30 s | 30.6 s; 32.3 s with that expiry of 40% to replay in part |
| memory after a restart | 10 GiB | 9.9 GiB; 11.8 GiB after the expiry of 40% |
| first `status` | 1 s | 0.44 s |
| a whole backup | | 59 s |

## Applying

`scale -sites 8000 -each 400 -scores 3 -quick rules` replaces uploads at random among 3.2 million. One took 6.6 to 7.3 µs, nearly all of it in waits for memory.

| cost | before, µs | after, µs | what changed |
| --- | --- | --- | --- |
| testing the site | 2.6 | 0.35, with the next row | An upload tests a checksum of the dozen words that it reads. A site with mutes, branches or an error still has all of its profile tested. |
| finding and testing the slot | 2.3 | | A neighbour is tested only if the site has no seat. |
| prefetching | | 0.9 | 32 uploads search their shards in step. |
| accepting | 1.9 | 1.5 | A row is hashed three times, where it was five. A window begins with room for as many as the last second had. |

That came to 2.9 to 3.1 µs. Half a microsecond of it was the tool's: it never moved the clock, so one window grew by copying. With a clock that moves, an upload takes **2.5 to 2.6 µs**.

A site's first upload to a shard moves half of the shard's seats along. With 10,000 seats that is 60 kB, and some microseconds. It is paid once for each slot, and [has since been removed](seats-of-a-filling-shard.md).

Saving cost 1.2 µs an upload, and Pebble's flushes and compactions 1.4. As sorted files it costs 1.4 and 0.8, since the memtable is skipped.

## Expiry

| design | outcome |
| --- | --- |
| Expire shard by shard over later steps. | Not built. Under load every shard gets an upload within a second, which forces its expiry. |
| Share the step among the processors, and copy the rows 4,096 at a time before the save. | The earlier experiment. The copies take 200 bytes each, which is 8 GB if all expire, and they still went into one batch. |
| Share the step, note only the sites, and read the rows as they are saved. | **Chosen.** It takes 4 bytes a receipt. An expired row never changes, and one that leaves its slot during the save is among the archive's recent rows. |
| Copy pages on write during the save. | Not built. At 60,000 uploads a second nearly every page would be copied. |
| Visit a shard's slots in their order in memory, in place of prefetching them in order of site. | No gain that could be told from the noise: 0.48 s of processor time against 0.41, for 1.3 million. |

There is one path for expiries of every size, with one worker for small ones. A test compares 2 and 7 workers with one, and the fixtures of 14aac4f5 pin the hashes.

**The aim is missed on four cores.** A receipt takes 0.3 to 0.5 µs: two hashes of its row, two checksums of its slot, a wait for memory, and 40 bytes of fresh window. The hashes are part of the
saved checksum, which no release may change. Eight cores should about halve the gap, which was not measured. To go further, an expiry would have to be one number for each shard, with the rows worked out when they are read.

A save of over 16 MiB is written as sorted files, which Pebble adopts by one record of its manifest. Several batches with a marker were the alternative, but would have needed a way to undo
half a save, which a release of level 0 could not do. If the disk refuses the files, an ordinary save waits in memory as a batch, and a huge one is tried again.

## A start

| part | processor seconds before | what changed |
| --- | --- | --- |
| counting the payloads' uses | 61 | Digests are grouped by their part of the table, and 32 entries are fetched together. |
| loading the slots | 51 | A shard begins with room for as many as its neighbour had. |
| loading the payloads' table | 32 | As for the uses. |
| summing the slots first | 16 | The sum is compared after loading. The separate pass runs only to explain a failure. |

With all of those on four cores a restart took 55 s, and with the changes 31 s. They were not timed one by one.
Pages of 73 slots, where 64 left an eighth of each block empty, and tighter seats took a slot from 195 bytes to 170.

## Freeing slots

A slot is what makes a retry exact for ever, and what a site's counts, a shard's version and a reader's changes are rebuilt from. Keeping a stub of each would have saved only
three quarters, and left no bound. So a freed slot leaves nothing of its own. Its site keeps the highest revision and the counts, and its shard the last version that it touched.
The price is `too_old` for some uploads that were never sent, whose revision is no higher than one that ended a horizon ago. Below ten million slots that is not worth paying.
A test plays the same commands on a state that frees and one that does not, and allows only that difference.

## The inspector and the census

These are processor seconds on three nodes, in one run each of `headline.toml` at a fifth of its rate for 30 s, which is 152,000 uploads.
The later build also has other changes to reads, batches and pacing. Everything shared four cores, so caches were cold, and an upload cost each node 4 µs to submit.

| | before | after | what changed here |
| --- | --- | --- | --- |
| applying | 3.2 | 2.5 | As above. |
| judging, before and in the ledger | 2.0 | 0.9 | As above. |
| saving and flushing | 1.3 | 1.3 | Nothing, at this size. |
| the census | 3.3 | 0.6 | One pass in place of two, and a count for the status lasts five times as long. |
| the inspector's correlations | 2.3 | 0.7 | AVX2. |
| the whole inspector | 4.1 | **4.4** | Reading payloads rose from 0.6 to 1.4, and picking samples from 0.7 to 1.3. |

Of that picking, 0.7 s went to testing the slots beside a site that was not on a shard. That has since been removed, and not measured again.

A sample tested every site on its shard. It now finds the hospitals in a bit set, tests only those that it gives, and takes 0.08 ms among 10,000.
Reports of all the sites let go of the lock after each 1,024. The passes that remain under one hold take about 10 ms at 32,000 sites.
