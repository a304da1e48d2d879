# A storm on a store that is larger than memory

Reads now keep up with such a storm, because the storm is slowed to what the disks can seek: about 6,500 uploads a second on three standard disks.
**A storm of 15 s therefore takes 50 s to be counted, and a node's death in it still holds reads up for 15 s.** The first sections are of an earlier attempt, and [the last](#dividing-the-sums-and-pacing-the-storm) have the present design.

## How it was measured

The lab's disk can now limit its operations, and keep a list of the pages that a machine's cache would hold. `small-full.toml` is a tenth of the full store on a whole standard disk.
These runs cut it further, to 150 shards of 634 sites with no scores: 95,100 live uploads, two fifths of them in the cache. Each figure is one run.

## The floor

An upload itself reads nothing from the disk. But a version's labels are exact, so the payload that it replaces must be read to be taken out of the sums.
A storm of 330,000 uploads, three fifths of which replace a payload that is not in memory, needs 66 s of a disk of 3,000 operations a second, at each node.
Reading all 12 GB in order takes 92 s. That agrees with the 70 s of an earlier experiment, and no order of the same reads can mend it.

## What we tried

| change | what was measured | without | with |
| --- | --- | --- | --- |
| at most 16 slow reads wait at the disk | receipts a second, of 11,000 offered for 8 s | 4,870 | 8,750 |
| reading 32 kB around a cold record while uploads are few | seconds until a storm of 5 s had been read | 39 | 32 |

The first stays (`payload/cold.go`). Without it every step of a sync waited behind all the readers.

The second is in the history as "payload: read a cold record's neighbours with it", and the next commit removes it. The prefill writes each site's uploads side by side, which favours it,
and the p99 of receipts rose from 1.9 to 2.5 s. These runs also began with no sums, so each shard was first read whole.

## What would reach 15 s

- Memory for the 12 GB, or a disk of about 13,000 operations a second with twice the bytes.
- Letting each node keep the sums of a third of the shards, and give the others its labels, as zones do. *Wrong guess:* that each node's 4 GB would then fit its cache. They share their pages with the other 8, and every write passes through that cache.

## Dividing the sums, and pacing the storm

If only one node reads each replaced payload, three disks allow 9,000 uploads a second, less their syncs. At 22,000 the writes alone take 95% of a disk's bytes, so nothing is left for reading in order either.
No design can keep both that rate and the readers, and the fourth promise says which must give way.

1. **Each shard has one blender.** Any node sends it the list and gets the labels, by the protocol that zones use, which the previous release speaks too. Nodes need not agree on who it is.
2. **A blender makes its sums before anybody asks,** from when the live payloads pass half of the memory. Most are then still in the page cache.
3. **A blend's cold payloads are read side by side,** with no permit, so the queue is at the disk, where it can be seen.
4. **That queue paces the answers to uploads.** At a wait of 0.1 s, a byte of uploads is held for as long as a byte takes to read, and never over three times that. A light load is not delayed.

All runs had five shared cores, which the whole of `small-full.toml` saturates. "Two fifths" scales its shards, rates, disk and cache. Each figure is one run, and none broke a rule of safety.

| run | reads' p99, s | uploads' p99 until readable, s | longest gap, s |
| --- | --- | --- | --- |
| two fifths, 9666c9b1 | 35.6 | never | 1.3 |
| two fifths, the four points above | 1.0 | 38 | 2.0 |
| whole, with the first two fixes below | 5.4 | never | 3.7 |
| whole, with all three | 3.0 | 36 | 1.3 |
| two fifths, a node killed for 5 s, the four points | never | never | 4.5 |
| whole, a node killed, with the first fix | 39.9 | 84 | 3.9 |
| the same, with the first two | 27.2 | never | 4.2 |
| the same, with all three | 14.7 | 71 | **3.5** |

The fourth row used 2.2 payloads for each upload, against a floor of 2. The three fixes each broke a loop in which lateness made more work:

1. After a death, the storm replaced half of each shard before the survivors' sweeps had ended. Readers who wait for a sweep now count in the pace. A blender with no sums declines while it sweeps, and the node that stood in answers.
2. Readers gave up on a late blender after 3 s, and read whole lists from a disk that was as late. They now wait if their own disk has a queue. The pace also lowers the in-flight limit, which had grown to cancel it.
3. A late reader asks for its upload's own version, which moved the sums back and forth. Lists that are far behind now have sums of their own.

*Taken back:* treating the pace as a congested link, which lets the in-flight limit fall much further. Reads recovered from a kill in 16 s, but one site had no receipt for 12 s.

We did not build two things. A second blender for each shard would hide a death, and halve the rate. Keeping each node's own payloads in segments of their own could let them all stay in memory.

## After a reboot

`cold.toml` now reboots its node, which would otherwise still have the prefill's sums. These runs are of its full size: 2,536,000 uploads, all on one node with an imitated standard disk.

| design | all labels, from the node's first answer | from the order to reboot |
| --- | --- | --- |
| four blends preload beside the sweep | 124 s | 136 s |
| they read one payload at a time while others wait for the sweep | 117 s | 129 s |
| the disk's bytes alone, by arithmetic | about 95 s | |

- A sweep gathers about six payloads for each shard before it touches the sums. That cut it from 34 to 8 µs a payload, and it needs no goroutines for its blends.
- Its sums go into the ordinary cache. A reader no longer waits for a sweep's end or begins again after one: it waits for one of four places at the disk, and then looks for sums once more.
- At first a preload only brought payloads into the page cache. Beside a sweep and other reads, four blends then did not finish in 30 s. It now keeps what it has read.

That node took 4.9 GB, so a single node of 8 GiB would need two passes. Each of three needs only a third of the sums. We ran neither.

## Narrow links

An independent check found that dividing ruined reads on narrow links, since every new version that was read sent its whole list to a blender.
A node now blends a shard itself if its link's budget limits reads, its disk has no queue and its cache has room. It goes on while the shard is read every 2 s, because the budget lifts as soon as the lists stop.

These are the reads' p99 in seconds, at 300 reads a second. Each figure is one run on shared cores.

| run | 9666c9b1 | always dividing | now |
| --- | --- | --- | --- |
| 20 Mbit/s, 12 shards of 634 sites | 2.4 | 10.5 | 1.7 |
| 10 Mbit/s, 20 shards of 400 sites | 0.9, 1.0 | 12.0 | **2.1, 2.0** |
| two fifths of `small-full.toml` | 35.6 | 7.2, and 1.0 in the earlier experiment above | 2.0, 2.6 |

The second row is still twice the old figure. By our reading, that is because the link must fill once before its budget says so.
Without the condition on the disk it took 1.5 s, but a student who goes through thousands of shards would then have each read from nothing.

## An even share for uploads

The same check offered one node 6,000 uploads a second, on 300 shards of 100 sites with almost nothing in memory. It counted 1,650 a second with only the auditor reading, and 1,160 with a reader that never rests.
9666c9b1 counted 5,850 beside that reader, but gave it 10 reads a second in place of 131.

The auditor is no light reader there. It follows 1% of the uploads, and a read needs up to 100 payloads, so it asks for up to 6,000 seeks a second of a disk that has 3,000.
It can be kept up with at about 3,000 uploads a second, and a reader of every version, at two seeks an upload, at 1,500. The pace never holds uploads below about 3,000 ÷ 3 = 1,000.

| the most that uploads yield | one node with the auditor: uploads a second | two fifths of `small-full.toml`: uploads a second | its reads' p99, s |
| --- | --- | --- | --- |
| three times a read's time | 1,650 | 2,640, 2,580 | 2.0, 2.6 |
| a read's time | 2,770 | 2,690, 2,590 | 9.6, 7.7 |

We kept three. An even share admits one upload for each seek where readers may need two, so in a storm they fall ever further behind, and the storm is counted no faster.
The price is that uploads get little over half of what the disk could carry where readers need only one.
