# Reclaiming space

## The problem
The headline workload writes 175 MB/s to each node, and all of it is dead within 35 s. A real network writes a thousandth of that and
keeps it for hours. Disk and memory must level off in both, and copying may add at most a fifth to the bytes written.

## When a payload is dead
It has no reference and no pin, and both its stamp and the end of its window are below a cut-off that the ledger ordered and this node
has applied. No local clock can hasten that. A recount withdraws the cut-off before it touches any reference.

## When a segment is copied
Uploads that arrive together expire together, so a segment that is nearly dead is usually about to be wholly dead. The usual rule,
"compact below half", would copy the survivors just before they expire. So the default is to wait:

| still needed | |
| --- | --- |
| nothing | dropped |
| up to 1/16 | copied at once |
| up to 1/4, or 1/2 once the store is larger than the free space | copied after a further half of its age, at least 30 s |
| up to 3/4 | copied only when the disk is nearly full |
| up to 3/4, after a quarter or more was released by a [withdrawal](quotas.md#withdrawal) | copied at once |
| any, in a file with a damaged record | copied, so that the next start cannot prefer the bad copy |

One segment is copied at a time, through the same queue as uploads. An open segment is sealed early once half of it is unreferenced,
or a trickle would take hours to fill one. A tenth of the disk, at most 2 GiB, is left to the ledger, since nothing expires without it;
compaction may borrow half of that.

All figures here are our own. From `go test -v -run LevelOff ./internal/payload`, as multiples of what is referenced:

| | disk | table | each byte is written |
| --- | --- | --- | --- |
| expiry within seconds (the window and the cut-off alone make 4.5) | 5.4 | 5.2 | 1.00 times |
| one in 30 outlives the rest | 3.6 | 1.9 | 1.09 |
| replacement at random | 3.0 | 1.2 | 1.11 |
| a trickle | 3.5 | 3.5 | 1.00 |

Space is what this policy spends: on a roomy disk, long-lived data that is replaced at random takes three times its size.

With three node processes, `logitx bench` on the headline workload with `horizon = "30s"` and `prefill = 2`, `--scale 0.3 --duration 170s`:
a node's payloads stayed between 2.0 and 2.3 GB from 40 s on, and it wrote 1.10 bytes for each payload byte, the ledger's included.
At 5 uploads a second they stayed at 2-3 MB. The process's memory was still creeping at the end of the first run (1.2 GB at 100 s, 1.4
at 170 s). The heap profile put 44 MB in the payload table, and 100 MB in the highest revision of each site and shard, which is kept for
ever and was still filling towards its 2.5 million pairs.

## Lanes
"Uploads that arrive together expire together" is only roughly true. In the headline workload they are from four generations of models, and by our arithmetic a quarter are replaced within seconds. A segment
lived as long as its last payload, about 28 s, and on one machine [that set the peak rate](bottlenecks.md#7-the-disk-is-fast-only-while-little-of-it-is-in-use).

The node that takes an upload now guesses its *cohort*: *brief* if it replaces an upload of this second or the last, and otherwise its model's generation. A cohort that brings 16 MB/s or more gets segments of its own.
Brief segments are swept every second and copied at 1/8. A wrong guess costs only space, and below that rate, which a real network seldom reaches, there is one lane as before.

| one run each, on a 32-core VM | scale 1.4: p99 | scale 1.5 | payloads on disk, as seconds of writing: at most, and later |
| --- | --- | --- | --- |
| one lane (`6632f25`) | 6,342 ms | 9,319 ms | 37, saturated and still growing |
| a lane for each generation | | 7,154 ms | 28 and 24, at scale 1.1 |
| **and one for the brief** | **112 ms** | at 1.6, 2,141 ms | 24 and 21, at scale 1.4 |

The last two rows also have segments of 32 MiB for 64 and a second less of slack after the window, and the last has the longer clock steps, so the gain is not that of lanes alone.

*Wrong guess:* that lanes by generation would be enough. A run begins with every model in generation 1, so for its first 26 s nothing but replaced uploads can die, and that is when the most is in use.

It costs syncs: about 1,650 flushes a second on the shared disk, against 1,150. On three VMs at 43,000 a second offered, lanes counted 39,234, 39,058 and 40,962, and no lanes 38,072, 41,368 and 40,220, in turn.
That is no difference, but the network was the limit there; **a disk that is short of operations has not been tried.** Punching holes in mixed segments would need no more syncs. We did not build it: it breaks
files into pieces of 100 kB, and each hole is a discard that the syncs wait behind. For the same reason spares are now removed one at a time.

**Lanes, cohorts and the dropping of cached pages were removed in `6ebdb0f`,** since they gain nothing on separate machines. These are 45 s runs of the headline on three 8-core VMs, mostly in turn.
The VMs lost up to 28% of their processors to their neighbours, which explains the spread better than anything that we changed.

| | with them | without |
| --- | --- | --- |
| p99 at 34,200 a second, one set of VMs, ms | 738, 495, 9,418 | 2,536, 4,923, 479, 203 |
| the same, another set | 12,648, 1,114 | 2,299, 1,722 |
| counted of 40,600 offered, that set | 36,300 | 38,500 |
| p99 at 15,200 on disks of 125 MiB/s and 3,000 operations a second (lanes alone) | 292 | 264 |
| operations a second there | 2,360 | 1,290 |

On one quiet 32-core machine, whose three nodes share a disk, the removal costs 6% at saturation. Of 40,600 a second offered for 35 s, it counted 40,290, 40,520 and 40,050 with them, and 37,800, 37,900 and 39,380 without, in turn.
Neither held the limit: the p99 was 7.0, 5.0 and 7.2 s with them, and 4.8, 4.9 and 1.6 s without.

## A disk with little room
With a disk of 1.4 times the live data, a segment is about 85% live when it has to be compacted, so each upload costs several times its bytes. Uploads could come faster than that.
They ran into the reserve, were all refused with a wait of two seconds, and were taken again for a moment whenever a segment died. Some sites missed those moments again and again.

Now the store [brakes](../internal/payload/brake.go): within twice the reserve it answers each write later, by up to 0.8 s, and admission then lets less in. It also compacts for a sixteenth of a segment as soon as it brakes hard,
and not only once it refuses. We chose a delay over a limit on the rate, since it needs no estimate of how fast space is freed. A disk that fills with live uploads is not braked, as that would gain nothing.

| one run each | counted a second | longest gap |
| --- | --- | --- |
| `tight-disk.toml`, which offers 6,340 a second, before (40 s) | 2,900 | 23 s |
| the same with the brake (60 s) | 2,180 | 1.2 s, and no refusal |
| `full-size.toml` at 15,200 a second on three VMs with 24 GB, before (an earlier experiment) | | 22 s |
| the same with the brake and 25 GB (150 s) | 9,030 | 0.7 s |

The first two rates are not comparable, because the shorter run owes more to the room that it began with.

## Writing over dead files
`go test -run '^$' -bench Churn -cpu 8 ./internal/payload`, two rounds on a 32-core VM with ext4 and Linux 6.18. Bytes written are the
kernel's count for the process.

| | CPU a payload, at 25,000 a second | bytes written | three processes flat out, each |
| --- | --- | --- | --- |
| a new file every time | 16.4, 15.4 µs | 1.02 | 89,000, 89,000 a second |
| reuse a dead file and its cached pages | 14.1, 12.2 | **1.42, 1.36** | 93,000, 114,000 |
| **reuse it, and drop its cached pages** | 13.1, 14.0 | 1.02 | 109,000, 99,000 |

We expected the cached pages to be the gain, and the store's own count said 1.02 for all three. Only the kernel's count showed the
middle row's cost. Our explanation is that cached pages come in runs shaped by the earlier writes, and that a run which two syncs touch is
counted twice. That design was replaced in `bd47a41`; the first row is the same code with reuse switched off.

## What went wrong
A restart kept dead space for most of a minute, and three restarts filled an 8 GB disk in the [independent check](independent-check.md). There were two causes. A recount kept
everything until a time on the ledger's clock, but the store compares with the cut-off, which is 10 s behind. And a sweep during that time, which could free nothing, put the next one off by 30 s.
Both are fixed in `4db530c`, after which a restart held space back for one window.

That was the longest window of *any* exchange, and it stopped the sweeping of new segments too. The next check added an idle exchange with the default window beside its busy one, and
a disk was full within a minute, and still so ten minutes later: 6.56 GB of payloads for 0.12 GB live. Every test of ours had used one exchange, or windows of seconds. The rule dated from when only the
store knew what was within its window. The state has listed that since 75ff085, so a recount now keeps the rest for one second, for reads under way.

A review of that change found what else the old rule had been doing. A node can vouch for a copy with an old stamp: one that was dead but not yet swept when the same bytes were uploaded again, or when
a slice came back. After a crash, the replay moves the cut-off before it reaches that entry, and the copy would go. So nothing is collected until the whole log that was found has been applied, nor for 3 s, in which peers renew their pins.
An entry can be applied before it is on this disk, so a node now also waits for that before it reports itself whole.
A slice that a running node hands on still stays for the longest window, once.

A reused file was first judged by its whole length, not by the records in it. A few survivors copied into a large spare then looked
sparse, and were copied into the next spare, for ever. The random-history test hung on it. The length now counts only on a nearly full
disk, where there are no spares (`616141f`).
