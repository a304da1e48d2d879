# Resident payloads and sorted runs

**Each node keeps its own shards' payloads in memory, and sorts its disk by shard.** The sweep is deleted. No stored format and no protocol has changed.
The scaled storm is now counted whole, a wipe takes little more than its copying, and a restart is quicker on a sorted disk.
**No storm is sustained yet,** and at its real size the cluster counts 8,000 of 22,000 uploads a second. [The design page](../docs/design/store.md) has the rules.

## The problem

With [divided sums](store-larger-than-memory.md), each upload cost the cluster 0.93 seeks. The page cache keeps the newest payloads of all shards, and the oldest are replaced.
A standard disk has about 2,400 operations a second to spare, so three nodes counted 7,000 uploads a second.
Payloads also lay in the order of their arrival. A restart therefore needed a sweep of the whole store at every node, and a wiped node had its peers seek for each payload.

## The roofline

A stored payload is 4.93 kB, so 2.5 million are 12.5 GB. With the log and the state, an upload writes about 5,480 bytes at each node.

| question | arithmetic | answer |
| --- | --- | --- |
| writes alone | 131 MB/s over 5,480 bytes | 23,900 a second, of which the target is 92% |
| seeks beside those writes | 10.5 MB/s over 8.7 kB, at three nodes | 16% of the replaced payloads |
| memory with all nodes well | a third of the payloads, in slots of 5.05 kB | 4.26 GB, beside the sums and the state |
| all labels after a restart | 12.5 GB over three disks | 32 s |
| a wipe | 12.5 GB over one disk | 95 s |

## What was built, and what each part gains

A prototype measured the parts alone on `storm-on-disk.toml`, which offers 4,400 uploads a second. They were not measured alone again.

| prototype | counted a second | p99, s |
| --- | --- | --- |
| release 0.3 | 1,469 and 1,497 | 32 |
| residents alone | 3,999 | 3.1 |
| sorted runs alone | 1,816 | 18 |
| residents, and an inspection that reads less | 4,297 | 1.5 |
| all parts | 4,348, 4,342 and 4,299 | 1.13, 1.14 and 1.36 |

The product differs from that prototype in these ways:

| subject | the prototype | the product | why |
| --- | --- | --- | --- |
| memory | chains of 256-byte blocks, in a fixed share | slabs of equal slots, under a limit that follows the heap, the machine and the control groups | A blend uses a record where it lies. A slab can be given back, and scattered blocks cannot. |
| inspection in a storm | a twentieth of its budget | its whole budget, from the blenders' memory | Warnings would have come later than their 10 s. We have not timed a warning in a storm. |
| sorting under load | never above 1,700 uploads a second | half of the time on what is five minutes old, and a sixteenth while receipts are late | A steady load would never have been sorted. |
| compaction | its own code | the same rewrite as sorting | One path keeps the rules about checksums and erasure. |
| several exchanges | shared runs and memory | the table notes each reference's exchange | A shard's reader would have read through the other exchanges. |
| a node that returns | its stand-in let go at once | the stand-in keeps a shard until nobody has asked for 30 s | The node declines the shard until it has read it in the background. |

We kept the mappings for a store that fits in memory. Residents would copy every payload once more and hold it twice, and a read would no longer notice damage to a file. That was judged by reading, and not built.

## Runs

Every run had the checker on, and none had a violation. Only `tight-disk`, which offers more than can be counted, missed uploads. All use the lab's imitated disks.
"Shared" means 3 to 11 cores of a busy machine. The figures for release 0.3 are from earlier sittings unless the row says otherwise, so the builds did not run in turn.

| workload | before | after | machine |
| --- | --- | --- | --- |
| `storm-on-disk`: counted a second | 1,502, 1,542 and 1,557 | 4,349, 4,337 and 4,351 | half of a quiet 32-core machine |
| its p99, s | 30 to 31 | 1.14, 1.17 and 1.20 | the same |
| `storm-on-disk`, twice more | | 4,350 at 1.06 s, and 4,339 at 1.08 s | shared |
| `storm-on-disk`, with no `--settle` | | 3,269 at 5.9 s | shared |
| `small-full`: counted a second, of 22,000 | 6,972, 7,132 and 6,914 | 16,999, 16,815 and 17,293 | half of a quiet 32-core machine |
| its p99, s | 32 to 33 | 5.7, 5.1 and 4.4 | the same |
| `small-full`, once more | | 14,772 at 8.1 s | shared |
| `small-full`, on a later build | | 18,266 at 3.7 s | 20 cores of the quiet machine |
| `small-real`, with `--settle 60s` | not run | 8,042 a second, at 60 s; the largest node took 7.19 GB | the other half of that machine |
| `storm-on-disk-failover` for 25 s with the memory of 16 GiB, and the leader back after 5 s | 1,327 a second, with no return | 4,366 a second, at 1.33 s; a gap of 1.07 s | shared |
| `wipe-on-disk`: until sound, where copying takes 9.5 s | 55 s | 11 s | shared |
| `restart-on-disk`: all labels, with 5 s of rebooting | 17.7 s, in this sitting | 7.5 s | shared |
| the same at half size in 4 GiB, with two disks not yet sorted | 66 s | 40 s, with 11 s of rebooting; the largest node took 3.71 GB | shared |
| the same at full size in 8 GiB, with `--settle 150s` | 125 s, by estimate | 42 s, with 10 s of rebooting; the largest node took 6.35 GB | the quiet machine |
| `tight-disk` at half its size and rates, for 20 s | 1,658 a second and a gap of 21 s, in this sitting | 1,860 and 12.5 s, with 2,659 refusals as `disk_full` that were sent again | shared |
| `cold`, sorted | 38 s | 33 s | shared |
| **`cold`, with no time to sort** | 38 s | **119 s** | shared |

Unless a row says otherwise, the storms, the wipe and the restarts had a quiet time after the prefill (`--settle`). Without it, the residents are not all in place when the storm begins.
The long gap of `tight-disk` is older than this work.
The runs of `small-full`, of `small-real` and those of `storm-on-disk` but the one at 1.06 s include the new admission controller.
The prototype counted 19,200 a second on `small-full`, together with a prototype of the hot path. We have not found why this build counts fewer.

Three runs of 50 s had power cuts of the leader, of a follower and of all nodes, a wipe, a pause and a kill, on a store that was being sorted. One of them had six nodes in three zones.

### What is left

- **`storm-on-disk`** makes almost no seeks, and its disks are 90% busy. One flush of the state takes the scaled disk 0.4 to 0.7 s, which we suspect of making the tail.
- **`small-full`** read 3% of the replaced payloads from the disk on shared cores. Its nodes take about 450 µs for an upload.
- **`small-real`** read 23% of them from the disk, and used 4.8 of its 6 cores. The sorting had done 40% of the store, and the residents were probably at their limit.
  They may now have 370 MB more, which we have not measured. The page cache that is left is small, so Pebble's compactions read 3.5 MB a second from the disk.
- With a node dead, the payloads do not fit 8 GiB. L-32 stays open.

## The price

| `steady-on-disk`, at a follower | before | after |
| --- | --- | --- |
| times that each payload is written | 1.1 | 2.5 |
| bytes read to reclaim and sort, for each upload | 659 | 18,000 to 21,000 |
| seeks for blends, for each upload | 0.26 | 0.03 to 0.04 |

On an ordinary day that is 2 MB of writes a second in place of 0.9. Some of those reads were of runs that a short burst ended. A run now outlasts a burst, which we have not measured.

**A disk that has had no time to sort is three times slower after a reboot than with the sweep.** That is so just after a storm, and for some minutes after an upgrade.
Sorting then goes on beside the readers, but it must read, write and read again what the sweep read once.
We accept that. A store is sorted nearly all of the time, and only sorting helps a wipe, or spares a node the other nodes' shards.

## What failed on the way

- **Residents beside the sweep gained nothing** (cfc3c8dc): 1,408 a second. The sweep made the sums without making anything resident, and the payloads that it read were the first to be replaced.
- **A node stood by for too long** (7619719c): 2,386 and 1,768 a second. While the store was small it kept two thirds of the shards, and its own blending ahead then counted as a peer's asking. So the payloads of its own shards found no room.
- **We first took the payloads that a blend had fetched, less its list, for those that had left.** A hospital's voice is begun again and not subtracted from, so its old payloads stayed in memory. The sums now say what has left.
- **The first restart took 18.5 s,** which was no gain. The node learned that its store was cold a second after it started, and by then every reader was seeking through a whole shard.
- **A test found that a flipped bit in a record's size made the wiping of its slot reach into the next.** The slot now has the length too.
- A node that returned in a storm gave its scrub a third of the scaled disk. The scrub now waits.
