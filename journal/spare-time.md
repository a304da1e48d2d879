# A node's return, and what a storm leaves of a disk

**Whatever can wait now takes only the time that uploads leave the disk, and a repair reads in its peers' order.** [The design page](../docs/design/store.md#storms) has the rules.
No stored format has changed. There is one new service between nodes, without which a repair goes on as before.

Unless a table says otherwise, each figure is one run on 3 to 11 cores of a busy machine, with the lab's imitated disks. Those show causes, and not gains. No run had a violation or missed an upload.

## The problem

`small-failover.toml` at 15,000 uploads a second [had a p99 of 6.3 s](lanternway-storm.md#small-failovertoml), and ended 5 s behind. We blamed the node's return.
`small-full.toml` counted 17,000 of 22,000, and reading all labels from an unsorted disk took 119 s where release 0.3 took 38.

## The return was probably not the cause

[A later trace](where-a-request-waits.md#the-tail-after-a-nodes-return) found that it was one of the causes.

A run of 33 s at the whole rate, with the leader dead for 14 s, was sustained at a p99 of 0.79 s. The returned node's receipts took 0.21 s beside its peers' 0.20 s, while it repaired at 55 MB a second.
The long run differs in its size. Its store passes 4 GiB after 44 s, just as the node returns, and that was the most that a node mapped, whatever its memory.

With the limit lowered to 1.2 GiB, the short run's two survivors took 3.0 cores before the return, where they had taken 2.4, and the p99 was 1.8 s. A blend unpacked each payload from a file twice, and hashed again those that the node had taken itself.
The limit is now a quarter of any memory, and less if the machine would have under an eighth left. A payload from a file is unpacked once.
No whole run has had this change alone. A machine of 8 GiB still maps only 2 GiB, so there only the cheaper reading counts.

With all of this entry and four cores a node, a run of 22 s at 22,000 a second, with the leader dead for 8 s, was sustained at a p99 of 0.99 s. Its tail came from the kill, and the return did not show in it.

## A storm on a store that is larger than memory

`storm-on-disk-failover.toml` ran for 30 s with the memory of 16 GiB, and the leader back after 10 s. Uploads take 88% of its disks.

| build | p99, s | the returned node's repair, once the storm has ended |
| --- | --- | --- |
| 1a5faed8 | 1.15 | 4 to 10 MB a second, of a disk's 26 |
| repair waits for a short queue (42a39a7c) | 1.32 | 3 to 14 |
| and the state's flushes do, the scrub stops, and repair reads in the order of arrival (245f3007) | **0.84** | 23 to 29 |

The last build also passes reads to their owners. Each second's bytes on each disk showed four causes, which were not measured apart.

1. **Repair displaced pushes.** It filled the returned node's queue, so the peers dropped their pushes after 0.5 s. The count of missing payloads stayed at 52,000 to 58,000 for ten seconds, while the peers' disks were read for it.
2. **Repair sought each payload.** A node applies up to 512 entries as one step, and fetched a step's payloads by shard. At worst its peers read six bytes for each that it wrote.
3. **A flush of the state took the disk.** With 12% to spare, 17 MB left a queue for seven seconds. At the real size, a compaction does the same.
4. **The scrub had begun a file** before the node noticed the storm, and took 8% of the disk for 16 s.

We considered giving a flush a share of the time, and did not build it. By arithmetic, half leaves two thirds of the queue, and much less starves the state in an overload. Its floor is therefore a share of the uploads' bytes, which is what the state grows with.

A node that is still fetching now says so in its reports. Before, each read of its shards went to it first and was declined. That came after these runs, and was not measured.

### In what order to fetch

| design | `wipe-on-disk.toml`, where copying takes 9.5 s | a return in a storm |
| --- | --- | --- |
| by step of the ledger, and then by shard | 11 s, measured earlier | seeks |
| in the order of the uses (9a07d338, removed in d7777518) | **30 s** | reads together |
| each peer says the order of its share (d7777518) | 13 s, on three cores | reads together |

A wiped node that replays a short log knows the order of arrival, and its peers have long sorted that away. We had not thought of it, and only the wipe's run showed it.
With peers that had sorted nothing, the wipe took 11 s too. Readers then waited up to 8 s, since those peers had no sums yet, and no sweep begins while a peer catches up.
One peer's order for all would make the other read each byte twice, since their runs begin in different places. The question costs 36 bytes for each payload.

## Uploads that paid for reads which they did not cause

`small-full.toml` ran at half its size and rates, which doubles the share of its scores. It offers 11,000 uploads a second.

| build | counted a second | p99, s |
| --- | --- | --- |
| 1a5faed8 | 9,303 | 3.8 |
| the first three changes below (42a39a7c) | 10,679 | 1.70 |
| and the state's flushes in spare time, with reads passed to owners | 10,822 | 1.29 |

In the first run the disks fell to 35 of their 65 MB a second as soon as 2 MB were read.

- **Each upload was charged a whole read** whenever two readers waited, though nearly all of the replaced payloads were resident. It is now charged the share that blends have lately had to read.
- **A blend that needed one read waited for one of four turns.** A read waits 16 to 30 ms behind writes, so that allowed a few hundred a second.
- **The wrong residents made way.** Payloads that had just been added were dropped while those that had left their sums stayed for half a second.
- **The limit swings with the heap.** Each fall dropped whole slabs of old payloads, and fresh ones filled each rise. Records now move to free slots, and in a storm the limit rises slowly.
  We found that by reading. A test shows it, but no run here was large enough for it to matter.

## The sweep is back

Sorting cannot meet the goal of 60 s. `cold.toml` has 3.1 GB, and reading, writing and reading them again takes 72 s. One pass takes 24.

| design | all labels, s |
| --- | --- |
| release 0.3, measured earlier | 38 |
| seeks beside sorting, measured earlier | 119 |
| a sweep that stores its sums in the cache (afebe37a) | 68 |
| one that leaves them for the next blend, and lets one reader seek at a time (245f3007) | **43** |

In the first form, a reader who waited for the disk held the shard's turn, so the sweep threw the sums of about 90 shards away.
Release 0.3 had a reader of its own in the store, and a second way into the blend. This sweep needs neither: each blend waits in its fetch, and the ordinary fetcher is given the digests in the disk's order.

## The processor time of a repair

On the returned node, a profile had 2.3 s in fetching 150,000 payloads, and 1.4 s in going through the missing ones for their ages. The first hashed one payload at a time, and the peers did too.
Both ends now hash sixteen together, and the missing are counted by age, so a question about 300,000 takes 0.25 ms. We did not profile it again.
The store's own share of an upload is about a sixth, and is mostly the system's write, the check of a push, and three copies. It is unchanged.

## What is left

| question | arithmetic | answer |
| --- | --- | --- |
| a disk in the worst storm | 108 MB a second of payloads, 1 of indexes, and about 8 of log and state | 89% busy |
| catching up in it | 14 MB a second to spare, for 108 that were missed | 8 s for each second away |
| catching up at 15,000 a second | 52 to spare, for 74 | 1.4 s for each second away |
| replaced payloads that need not be resident | 14 MB a second over 8.7 kB, at three nodes | 22% |

- **Reading ahead gains nothing.** A storm replaces 360 of a shard's 634 payloads over a minute. Seeking those moves 3.1 MB, and so does reading the whole shard.
- **A disk with no spare time gets a batch a second.** Under an overload of the disks that never ends, a returned node is whole only once what it missed has been replaced.
- **No run of this entry was on a quiet machine, or at a workload's whole size and length,** but for `cold.toml`. `peak-failover.toml` was not run.
- **`small-real.toml` was not run.** It needs 100 GB and seven minutes. An upload on a cold store took about 350 µs here, where its six cores have 273.
- **The stored form is unchanged.**
