# Payloads beside the log

## The problem
An upload is 7 kB of values and a few dozen bytes that need an order. At 25,000 a second every node must sync 175 MB/s,
write each byte at most 1.2 times, and hold 2.5 million live uploads (18 GB) yet restart in seconds.

## Why not through the log
We chose by reasoning first:

| | inside the log | beside it |
| --- | --- | --- |
| sent by the busiest of 3 nodes, at the target | the leader, 2.8 Gbit/s | each node, 0.9 Gbit/s |
| syncs before a receipt | one round | two rounds, in series |
| what must be invented | little | repair, a safe rule for collecting, and records that name their holders |

Then we built the other design in `0497866`, measured it, and removed it in `5721f8a`. It had two forms, chosen by `LOGITX_IN_LOG`:

- **Twice.** The log's file holds the payloads. Each node writes them to its store after applying them, and only a checkpoint waits for that.
- **Once.** Raft's messages carry the payloads, but a node syncs them into its store, and then only the record into the log's file.

Both kept 512 MiB of log instead of 64 (three seconds at the target), had four times the bytes in flight, and copied a batch outside
the ledger's lock. For *twice* the log's recycled files were 64 MiB instead of 8. Both used the same store and repair, so snapshots stayed small.

All runs are the headline workload, with the three designs taken in turn, three times; each cell has all three runs. None broke a promise.
They are short (6 to 14 s), so nothing had expired yet. On one machine the command, at that commit, is
`internal/inlog/measure.sh bin/logitx beside|once|twice SCALE SECONDS [kill]`; on three it is `logitx bench --cluster` from a fourth,
for 10 s with a prefill of 3 and a drain of 2 s.

| three 8-core VMs | beside | once | twice |
| --- | --- | --- | --- |
| **counted a second, of 50,700 offered** | **46,700, 46,900, 47,900** | 31,900, 31,900, 22,200 | 29,300, 29,500, 26,000 |
| p99 at 25,400 a second, ms | **46, 42, 49** | 90, 167, 1,191 | 163, 190, 237 |
| p99 at 12,700, just after a start, ms | 34, 143, 86 | 121, 109, 62 | 98, 78, 57 |
| bytes written for each payload byte, at 25,400 (median) | 1.05 | 1.06 | 2.4 |
| the leader's memory at 25,400, MB (median) | **502** | 1,487 | 1,450 |
| longest gap with the leader killed at 12,700, s | **0.23, 0.25, 0.29** | 0.41, 0.44, 0.49 | 0.37, 0.42, 0.67 |

| one 32-core VM, with the load on it too | beside | once | twice |
| --- | --- | --- | --- |
| **counted a second, of 63,400 offered** | **63,000, 63,200, 55,100** | 62,200, 49,000, 52,800 | 53,800, no figure twice (a) |
| p99 there, ms | **137, 238, 2,081** | 439, 3,475, 3,576 | 4,612 |
| p50 at 25,400 a second, ms | 28, 20, 21 | 25, 21, 22 | **21, 18, 20** |
| p99 at 25,400, ms | 91, 36, 37 | 89, 34, 40 | 106, 32, 35 |
| bytes written for each payload byte, at 25,400 | 1.05 | 1.06 | 2.8 (b) |
| CPU-seconds for 100,000, at 25,400 | 47, 34, 35 | 40, 33, 35 | 42, 35, 36 |
| longest gap with the leader killed at 25,400, s | **0.15, 0.19, 0.18** | 0.36, 0.34, 0.30 | 0.29, 0.29, 0.56 |

(a) The script prints nothing when over 1% of uploads are never answered, which is the likely cause; we did not keep the output. The VM's
host was short of processors in the last two rounds. (b) As the kernel counts it. We expected 2.1, saw that at the highest rate, and did not find the rest.

One 8-core VM, shared with other work for two of the three rounds, agreed: at 25,400 a second p99 was 25, 94 and 56 ms beside the log,
46, 653 and 68 for *once*, and 34, 3,524 and 318 for *twice*.

**Beside the log stays.** On one machine, below its limit, the designs are level, and the round of syncs that *twice* saves is worth 1 to
7 ms. Across a network the log's limit is a third lower. We put that down to the leader, which sends every byte twice, down one connection
to each follower: its processors were not half used, but we did not measure the links. These VMs' traffic goes through tunnels, so a
faster network would narrow the gap.

We guessed wrong that the log must write each byte twice (*once* does not), and that its leader would be over the limit at the target: it
carried 25,400 a second, with little to spare. Not tried: clients that send only to the leader, and a log that is read back from disk,
which would save most of the memory. Neither lowers what the leader sends, and neither lets a cluster grow by [zones](zones.md).

## The store
Pebble with separated values would write each payload to its log and again to a blob file, so `payload` has its own segment files.
Everything is addressed by digest, and that removes most of the usual recovery logic: a second copy, a record brought back by a crash
and a half-finished compaction are all harmless, and anything damaged is merely *missing*.

- **Four syncs in flight, each on its own file.** Linux reports a failed write to one sync only, so two syncs of one file can
  disagree about the same page.
- **Each group is padded to a page**, so nothing synced is ever written again. With the index, 1.02 bytes are written for each byte.
- **A payload that is put again is written again.** Its later stamp has to survive a crash, and this needs no second kind of record.
- **Each record starts with its file's random mark.** A scan finds the next record after any damage, and a site cannot plant a
  record inside its values.
- **References are not saved.** The ledger's state recounts them at each start, so the two cannot disagree.
- **A start syncs the files that were open, and drops their cached pages, before it reads them.** Otherwise a node that stopped on
  a failed sync would vouch for bytes that exist only in memory.
- **Reads use `pread`.** Mapping was not tried: it would count 18 GB as the process's memory, and bytes could change after their checksum.

## The copies
`Save` copies its items once and offers them to every holder without waiting for any. A peer's queue holds 64 MiB, and drops a push
that nobody waits for after half a second; a full local backlog is skipped in the same way. What a node was not given it fetches, once
its ledger has named the payload for a second. Heartbeats in both directions find a silent connection in 1.5 s, and dials overlap, so
a healed network is used again within half a second.

A payload that *every* member says it lacks must cease to be needed, or one upload damaged on all disks would keep every returning
node fenced until the upload expired. At first each node gave such a payload up by itself. That lost data, and
[the ledger now decides it](lost-uploads.md).

## Measurements
All our own, on a 32-core VM with one ext4 disk, which other work kept busy (load average 2 to 200). Compare within a row only.

| `go test -run '^$' -bench ...` | |
| --- | --- |
| `Churn -benchtime 150000x -cpu 8 ./internal/payload` | 13-14 µs of CPU for a payload's whole life, at 25,000 a second |
| `Save -benchtime 100000x -cpu 8 ./internal/payload/replicate` | 18-20 µs an upload on each node, with TLS and the store, in batches of 16 |
| `View ./internal/payload` | 3.1 µs for a checked read from the page cache |
| `Start -cpu 8 ./internal/payload` | 2.5 million payloads: open in 0.37 s; 2.0 s with the recount; 337 MB with no pointers |
| `Wiped -benchtime 1x ./internal/payload/replicate` | 2.9 GB under 5,000 uploads a second: sound after 3.7, 6.4 and 5.6 s, where a local copy and sync took 2.5, 3.2 and 3.4 s |

So a wiped node takes 1.5, 2.0 and 1.6 times a plain copy: at the limit of 2 in the worst run, against a copy that crosses no network.

## Tried
| | | |
| --- | --- | --- |
| One system call for all the TLS records of a large write | 19.0 µs against 20.2 (means of 4, run side by side) | kept, `1fb0e70` |
| A read buffer under TLS as well | 19.7: the copy costs what the calls saved | dropped |
| 4 ms between syncs instead of 2 | 17.9 µs against 18.8 | dropped: not worth the latency |
| 16 repair workers instead of 8 | 800-990 MB/s against 790-920 | dropped: within the noise, and it crowds new uploads |

We expected far more from batching system calls. In `perf`, copying and AES are each about a tenth of all, and waking and switching
threads is more than either.

## Slow and silent nodes
`logitx bench` on the headline workload at `--scale 0.3`, with one kind of event added; no violation and no miss in either.

| | longest gap | `repair_lag_s` |
| --- | --- | --- |
| one node's syncs take 2 s longer, for 12 s | 0.27 s | 10.8 |
| one node paused for 10 s, later another isolated for 8 s | 1.8 s | 1.4 |

The slow node does not set the pace, but it falls behind: 64 MiB of backlog every 2 s is less than arrives. It answers reads from its
peers meanwhile. We first blamed that lag on a pause in the same run, and separating the events showed otherwise. Time spent paused or
cut off from every peer is left out of the figure; a slow or full disk counts.

A read also finds a payload that is still waiting for this node's sync (`ViewEarly`). Without that, three VMs counted 34,200 a second in place of 39,900, and at a lower load had a p99 of 7.5 s in place of 2.5.
Those are single runs on noisy machines, but they agree with an earlier experiment, in which the hot shard's p99 beside a slow disk fell from 244 ms to 82. So it stays.

## Checking a copy against its digest

The docs said that a payload was checked against its digest at every read, but local reads and the scrub checked only the checksum that was made at the write.
An independent check flipped one bit before a write. That node then served other labels than its peers for the same version, and nothing noticed.

| where to hash | hashes for each upload on three nodes, beyond the one that makes the digest | what it misses |
| --- | --- | --- |
| at every read | one for each read that is not cached | nothing |
| as each copy is written | always three, on the way to the receipt | nothing |
| at the first read of each copy in each process | none to three, and none on the way to the receipt | a bit that flips on the receiving node between the digest and the pushes spoils every copy |
| pushed copies before they are acknowledged, and all others at their first read (chosen) | two on the way to the receipt, side by side, and one more if the receiving node reads it | the receiving node's own copy may be wrong until it is read, like any one bad disk |

We built the third first, because under heavy load most uploads are replaced before every node has read them. But it let one fault on one node lose an upload that had a receipt,
which the first promise forbids. A pushed copy is now hashed as it is queued, after its checksum has been made, so no moment is left uncovered and that copy is not hashed again.
At first that happened inside the commit, where the disk waited for it. Now the goroutine that reads the push does it, while earlier commits are being written.

When a peer refuses a push, the sender hashes its own bytes. If they are wrong, the save fails at once instead of holding its batch until the timeout. Otherwise that peer merely does not count.
We first took two refusals by one peer as proof against the sender, and an independent check showed that one peer with bad memory could then fail a save that a sound majority would have finished.
