# One scheduler for receipts, reads and background work

## The problem

In an earlier experiment at three times the headline, the median upload could be read only after 22 to 29 s. Reads had a few turns, and one on a small node.
We take the cause to be that a turn's holder mostly waits for a lock or a core on a busy node. We did not trace it.

## The choice

Each class earns a share of the process's processor time. Within it the class may have eight permits a core; beyond it, about one, and only when a yield shows the core to be free.
Time is read from the thread's clock. We rejected three designs by reasoning, and did not measure them:

- *Charging by the wall clock.* A starved read would seem to have had its share.
- *A permit for each upload.* Most of its cost is in batches and on other nodes, so the charge would be a guess.
- *Shares of `GOMAXPROCS`.* A node that has fewer cores than it sees would give them all to reads.

## What failed

- Metering locks the goroutine to its thread, and the runtime kills a process that resumes an `iter.Pull` under another lock. The blend and the sweep did. They now use `sched.Pull`.
- Raising the in-flight limit from 0.25 to 0.4 s, for long batches, left a late node 34% of a simulated cluster where half was due. Nodes are answered in trains, and a measurement of 0.25 s saw only one's own.
  Measuring a whole turnover gave 39%. The term for waiting sites was then scaled with the limit.
- A caller with one 1 ms read at a time got 22% of a simulated core beside one with thirty of 20 ms. Charging each caller's last cost in advance gave 33%. It needs three open reads for its half.

## Stuck reads

An independent check found that reads stuck on a disk took every permit, so cached shards got 429, and a request that had begun hung on a node that was cut off.
A read's permit now stops counting after 200 ms, at the reckoning that the tick already makes. Fits wait for no disk, and background work must stay one at a time on a slow one, so their permits do not lapse.
A request's wait for a later permit ends on lost contact, a stop or the node's deadline for a wait. Between two shards it also ends with the request; within a blend it does not, since others may want the shard.
The restored count of reads in between found another fault: a request's shards ask side by side, and those that had queued before the first began could still get 429. They now wait.

## The controllers of admission

| before | after |
| --- | --- |
| pacing of frames | kept: under the scheduler one site's costly frames took 1.89 of two idle cores, where a flood test allows 0.6 |
| two queues of reads; long blends; fits; the pacers of repair, quality and verification (7) | the scheduler |
| the gate | the in-flight limit, on the scheduler's fair queue |
| allowances; the brake; detaching; memory; exports; the link budget; the scrub's 4 MiB/s (7) | kept, since they bound disks, memory or links, which processor time does not show |
| shedding | belongs to health, and goes with its verdicts |
| five in `guard` | kept |

That leaves 15 of 22 without shedding, and misses the aim of 11.

## Figures

Three nodes had one core each with `GOMAXPROCS=2`, their data in memory, on a shared machine. Each row is one run of 20 s, and none had a violation.
"After" includes other work on uploads and reads, so the scheduler's own gain is not separated. It predates the measurement over a whole turnover.

| workload | build | uploads offered and counted a second | reads a second, and p99 | p99 until readable, light sites | longest gap |
| --- | --- | --- | --- | --- | --- |
| `overload-reads.toml` | 14aac4f5 | 20,000; 14,455 | 339; never | 13.4 s | 1.0 s |
| | after | 30,000; 20,487 | 494; 0.49 s | 3.0 s | 0.7 s |
| the same, leader killed | 14aac4f5 | 20,000; 12,175 | 419; never | never | 2.5 s |
| | after | 30,000; 15,249 | 494; 1.04 s | 8.1 s | 1.6 s |
| `greedy-readers.toml` | 14aac4f5 | 2,400; all | 2,963; 0.57 s | 1.5 s | 0.2 s |
| | after | 2,400; all | 5,966; 0.31 s | 0.98 s | 0.3 s |
| `large-shards.toml` | 14aac4f5 | 86; all | 20; 0.03 s | 0.05 s | 0.1 s |

Beside greedy readers the p99 of receipts alone rose from 138 to 275 ms. The floods were only 1.5 times what was counted, and the light sites still miss 1 s.
`large-shards.toml` does not reproduce the wait of 7.6 s that an independent check saw. A flood beside another exchange has been tested only on a simulated clock.
