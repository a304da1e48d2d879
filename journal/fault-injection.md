# Injecting faults

The promises are about faults, so they are worth what the lab's faults are worth. The lab has to run on any Linux
machine with no privileges, many clusters at once, at thousands of uploads a second. All figures here are my own,
from a 32-core machine that was busy with other work (load average 70 to 240), unless they say two VMs.

## Where the hooks are

A node takes its file system, its dialler and its wall clock from `server.Env`, and knows nothing else of the lab.
`logitx serve` leaves that empty. Lab nodes are the same binary, entered by a hidden first argument, and a test fails
if package `server` ever depends on `test/lab`. A cluster gives its nodes only the hooks that its plan needs, so
a workload with no events runs on plain files and sockets.

The faults in force are counters in a page of shared memory. A control socket was the obvious way, but it cannot
reach a paused node, and a restarted one would run for a moment without its partition. Counters also overlap for free.

## Power cuts: an undo log

SIGKILL loses nothing: the page cache survives it. I weighed three ways to lose unsynced writes, and built the last.

| | why not |
| --- | --- |
| hold writes in the process until they are synced | then every kill is a power cut, and a memory map of the file does not see the writes |
| a FUSE file system, or a device-mapper target | needs privileges |
| write through, and first log how to take each change back | chosen |

The log lies outside the process, and whoever killed the node replays it backwards. So a node can lose power while
it is paused or already dead, and what a *killed* process left unsynced is still lost by a later cut. That last case
is where a recovery that trusts what it reads goes wrong. Removed files are kept with the log; an overwrite, as of a
reused segment, logs the old bytes.

The rules are POSIX's, which are stricter than ext4's: syncing a file does nothing for its name. Half of the cuts lose
all that was unsynced. The others keep the earlier changes of names, and in each file a torn prefix, perhaps with
zeros after it, or a scatter of 4 KiB pages. Whatever is 30 s old counts as written back, as in Linux, and that is
what bounds the log.

**`rollback` came free.** I had planned to copy the disk `age` before the event, which stalls the node or tears the
copy. Undoing every record after a moment gives the disk exactly as a kill would have left it then, at no cost to
the running node. The undoing is itself logged, so a rollback can reach back past a wipe or a power cut.
`TestRollbackMatchesACopy` compares random mixtures of all these with real copies.

**Cost.** `workloads/failover.toml` for 40 s without its events, one run each; the second also planned a power cut and
a one-way cut for the last 0.1 s, so that its nodes had the undo log and the links:

| | counted/s | nodes' CPU | written | p50 | p99 | load average |
| --- | --- | --- | --- | --- | --- | --- |
| no hooks | 6,820 | 124 s | 6.2 GB | 15 ms | 68 ms | 90 |
| with hooks | 6,711 | 115 s | 6.2 GB | 24 ms | 639 ms | 242 |

The cost in CPU is less than the noise. The waits say nothing, since the machine's load was so different. The real
price is space: removed files and overwritten bytes stay for 35 s, and the log counts in `disk_written_bytes`.

**It can fail.** `TestAPowerCutExposesASkippedSync` makes nodes skip the syncs of one directory, and cuts all power:

| syncs skipped | the check says |
| --- | --- |
| none | nothing |
| the ledger's log | P1: one version number given to two receipts, and P2: one number with two lists |
| the payloads | P1: the content of 46 to 53 uploads that have receipts is on no node (five runs) |

The payload case first showed only as reads that got no answer for 30 s, under P4. The bench now names it.
Content that is lost and then expires before the run ends still shows only as slow reads.

What the disk model leaves out:
- A failed sync returns EIO, but the pages stay dirty. Linux marks them clean, so a later sync can succeed with nothing written.
- Half-written sectors, damage to bytes that were not being written (that is `flipbit`), and disks that lie about syncs.
- A bad sector stays bad when it is written, where a real disk would map it elsewhere. Its reads fail at once, and even from the cache.
- Writes that bypass `vfs.FS`. A node makes none.
- A full disk is a byte count: creating an empty file never fails.

## Partitions and clocks

Every connection between nodes is dialled by one of them, so wrapping the dialler covers both directions. `isolate`
and `cut` hold data back and tell nobody; it arrives when the fault ends, as TCP's resends would make it. Under a
one-way cut, connections that are open go on working in the other direction, and new ones hang. Real TCP would stall
that direction too, for lack of acknowledgements, but a node that hears and is not heard is the harder case for Raft.

`skew` shifts the clock that a node dates the audit log and checks certificates by. It does not reach `time.Now`
elsewhere. Nothing else should read a wall clock, but this fault cannot prove that.

## Bad links

Losing real packets needs privileges. On a byte stream a loss can only be a delay, so each direction of a connection
runs a small model of TCP (CUBIC, 1,448-byte segments, 52 bytes of headers) that says when each byte arrives. The
connections of a site share one bottleneck. A sender blocks once about one window is waiting.

I checked it against Linux 6.18 with CUBIC between two VMs, with real packets of 1,500 bytes delayed and dropped,
using `go run ./test/lab/link/measure` for 40 s a row. Loss is each way.

| path | measure | real | first model | now |
| --- | --- | --- | --- | --- |
| 600 ms, 0.5% | kbit/s, mean of 32 connections | 1,119 | 1,102 | 1,036 |
| 600 ± 50 ms, 2% | the same | 327 | 437 | 387 |
| 40 ms, 1% | mean of 8 | 3,287 | 3,845 | 3,413 |
| 1 Mbit/s, 150 ms, 0.5% | one real connection | 825 | 945 | 934 |
| 1 Mbit/s, 150 ms, 2% | one | 524 | 678 | 610 |
| 1 Mbit/s, 600 ms, no loss | one | 667 | 941 | 941 |
| 600 ms, 0.5% | ms to an answer for 7 kB: median, p99 | 601, 1,416 | 601, 1,203 | 601, 1,202 |
| 600 ± 50 ms, 2% | the same | 644, 2,338 | 622, 2,054 | 622, 2,055 |
| 40 ms, 1% | the same | 41, 326 | 41, 321 | 41, 321 |

The first model was up to a third too fast under loss. It noticed a loss when that packet's own acknowledgement was
due, and let the window grow during the repair. Since aa58475 it waits for a later packet's, and holds the window still.

**It is still kinder than the real thing**, by up to 18% under loss, and by 41% in the one run with a cap and no
loss. I guess that the real cap had a short queue, which slow start overran, but I did not find out. The VMs could
not be capped below 1 Mbit/s; the 150 ms rows have as many bytes in flight as a 256 kbit/s satellite. So read a
drain time from the lab as the client's and server's share of the delay, and allow a real link a tenth or more on top.

What the loss model leaves out:
- Losses are independent. Rain and radio lose packets in bursts.
- The bottleneck's queue never overflows. Senders stop at a queue of one round trip instead.
- Acknowledgements are never lost or delayed, and take no room on the way back.
- Packets are never reordered, so under load jitter is mostly more delay.
- Other congestion controls. On the 2% path, real BBR carried 13,250 kbit/s where CUBIC carried 327. Satellite
  providers' proxies, which split the connection, also hide loss.
- The server's socket is on loopback, so its kernel takes a large answer at once. Only the client feels back-pressure.
- An outage resets connections. `logitx link` also has `silent`, which is what a real one looks like.

2,000 saturated satellite links in one process took 2.3 cores and 790 MB, the senders and receivers included
(`measure -kbit 256 -rtt 600ms -jitter 50ms -loss 0.005 -conns 2000 -for 20s`).
