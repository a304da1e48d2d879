# An ordinary day of 32,000 sites

On fifteen machines, release 0.3 had a p99 of 1.5 s for 1,800 uploads and 1,000 reads a second. We expected idle sites and redialling to be the cost. Neither is large now.

## Runs

```sh
DIR=/dev/shm/day ZONES=3 CORES="$(yes 0-10 | head -9 | xargs)" LOAD_CORES=11-15 PARTS=8 FAULT="kill 18 12" \
  test/lab/scale/parts.sh workloads/country-day.toml --duration 45s
```

Nine nodes shared 11 cores of a busy machine, with their data in memory, and were profiled as they ran. All the sites were connected, but for lack of sockets not all could keep a standby.
The leader was killed for 12 s. The first generation was due to end about 8 s after the kill. The waits are those of the worst of the eight parts.

| build | p50, ms | p99, ms | reads' p99, ms | longest gap, s | sustained |
| --- | --- | --- | --- | --- | --- |
| unchanged | 91 | 460 | 226 | 0.7 | yes |
| with a shorter hold of the lock, see below | 119 | 1,199 | 560 | 1.7 | no |
| unchanged | 100 | 907 | 417 | 1.4 | no, in one group of one part |

Each joined record had 161,136 receipts, no miss and no violation. Three runs of three on a quiet machine have still to be shown.

## What a node spends

These figures are from the first run. The nodes used 8.6 cores in its first seconds, while the sites had their first models scored, and 6.2 cores just after the kill.

| share of the processor time | at first | in the 8 s after the kill |
| --- | --- | --- |
| fitting scores, applying and saving | 27% | 9% |
| reads of a version | 10% | 15% |
| `status`, which each part asks for every second | 6% | 8% |
| handshakes | 3% | 6% |
| garbage collection | 6% | 6% |
| telling each other what the sites are doing | 3% | 3% |

**An idle site costs memory.** It has two connections and three goroutines at its node, with about 50 kB of buffers and TLS state. Every node also keeps about 6 kB for each scored site. A node peaked at 2.0 to 2.4 GiB.
The processor time that grows with the sites is that of the passes over all of them, for `status`, the census and the news of activity.

**Redialling is spread out.** An idle site dials only when it next has something to send. After the kill, handshakes took 0.4 cores in all, against 0.3 before it.
The new leader gained 3,000 connections, and no other node gained as many as 900. Most came after the generation was due to end, and we have not found out why.

## The status holds the lock

A status tested every site's checksums four times under one hold of the state's lock. At 32,000 sites that took about 60 ms in these runs, and 170 ms on three nodes of two crowded cores. Receipts at that node waited meanwhile.
One pass took 11 ms.

| attempt | one pass, ms | outcome |
| --- | --- | --- |
| Prefetch 32 sites at a time. | 10 | Too little. |
| Share each pass among the processors, and take the lock for each kind of notes (a1df499a). | 3 to 5, on eight cores | Removed in b4bfd438. |

We ran the second on three nodes of two cores, with 29,600 sites of which 1,640 were online. Its p99 was 136, 155 and 129 ms, against 185, 174 and 129 ms in alternate runs, and the generator's own lag was high in all six.
In the large run the passes took half as much processor time again, and the waits were longer. That may have been the machine's noise, but it showed no gain.

The cure was to go through the sites once, [a stretch at a time](work-under-the-lock.md#at-32000-sites), for all the notes together.

## The question for fifteen machines

One machine cannot offer `country.toml`'s 60,000 uploads and 10,000 reads a second, since the province's half of that nearly fills its cores. Nor has it real disks or a real network.
Once this day holds on a quiet machine too, fifteen machines are to answer this: what is the highest rate that they sustain with all 32,000 sites, and which resource or stage limits it?
