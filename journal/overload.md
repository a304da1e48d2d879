# Under overload, the backlog waits at the site

A node admits only as many uploads as it answers in about a quarter of a second ([now 0.4 s](scheduler.md)), and a client keeps as few as two in flight while answers are slow.
Queues inside the cluster were seconds long, so sites took busy nodes for dead ones, and moved and sent again.

## The problem

Outside testing saw waits of 17 s and gaps of 5 to 7 s when a node was killed near the peak of disk-bound machines; we did not repeat those runs.
To see it on one machine we gave the lab's disks a speed. At 40 MB/s three nodes sustained 4,400 uploads a second through a failure, and this offers 10,100:

    TMPDIR=/dev/shm logitx bench workloads/overload-failover.toml --disk-mb-s 40 --scale 0.16

With the leader dead, successive seconds had 10,098, 0, 9,536, 554 and 9,443 receipts. In 15 s the sites made 6,900 lookups. There were two queues:

1. Each node admitted 32 MiB, whatever its disk could do. Three nodes fill the same disks, so that was 2.4 s of work, and it was answered in bursts.
   A site that hears nothing for a second opens a new connection, asks, and in the end moves and sends again.
2. A site kept at least 20 uploads in flight, which was 2.5 s of its share. After a failure they waited that long a second time.

## What we changed

- **The room follows the rate of answers** (`internal/server/admission/in_flight.go`), from 4 MiB up to the old size. It allows for nodes that are far apart, and it shifts towards
  the node where more sites wait. In a model without those two terms, a cluster with 400 ms of latency ran at a fifth of its speed, and a node that came late got 17% where half was due.
- **The client's window** may fall to two on a fast link. At first it still doubled whenever answers took under half a second, and so overshot. Now it grows by one for each window of answers
  once they take over a quarter of a second. The Python client already sizes its requests by how long they take, and was neither changed nor measured.
- **Sites move less.** A site stayed slow to move until its backlog was gone (it now [moves only on advice or silence](slow-nodes.md#the-choices)), and waits for its answers before it goes home. In the 10 s after the node's return, uploads sent in vain fell from 1,103 to 36.
- **The repair gives way** on a node that is in sync, while its syncs take over 150 ms. We did not measure this change by itself.

## Figures

On a shared 32-core machine, with the command above. Each row is one run.

| | counted a second | longest gap, s | lookups while the node was dead |
| --- | --- | --- | --- |
| before | 4,647 | 11.9 | about 6,900 |
| with the room, the floor of two, and the repair's pace | 5,268 | 3.6 | about 230 |
| and cautious widening | 5,186 | 2.0 | 221 |
| and fewer moves | 5,272 | 1.4 | 234 |
| before, with five benchmarks at once and a load average of 200 | 4,109 | 11.7 | 6,963 |
| after, among the same five (two runs) | **3,361; 3,563** | **4.2**; 2.6 | 267; 209 |

In the fourth row the middle site had 152 receipts in the first 18 s, and the others from 103 to 270.

On a quiet 32-core machine. The two overloads ran side by side for 31 s, once each, and the headline twice for 15 s. No record had a violation.

| | before | after |
| --- | --- | --- |
| disks of 125 MB/s, 31,700 offered a second: counted a second; longest gap | 15,882; 2.1 s | 15,800; 1.2 s |
| each node pinned to 2 cores, 50,700 offered a second: the same | 18,260; 5.4 s | 26,356; **3.2 s** |
| `headline.toml` at scale 1.4: p99 | 96 ms; 1,682 ms | 49 ms; 1,583 ms |

With 2 cores and 38,000 offered a second, the gap was 2.4 s on the shared machine. One change came after all these runs: the window may widen while uploads wait to go again.

## What is not solved

- **Slowness that is not a queue.** If answers take over half a second for another reason, such as a starved machine or slow syncs on a majority, the room and the windows shrink although that
  cannot help. The last row of the first table shows the price. A site that sends much then waits in its own queue. A node could tell its clients whether they are waiting for room.
- **Two cores** missed the 3 s in one of two runs under overload, and we did not find out why. [Later runs](earlier-benchmarks.md#a-slow-node) kept within it. Nothing gives the ledger's goroutines priority over the others.
- **The gap counts final answers, and not only receipts.** After about 18 s of this workload a backlog is stale. The Go client sends those uploads all the same, and one site had only
  `stale` refusals for 16 s. The Python client settles stale uploads by lookups, 128 at a time.
- **Missing copies** stay missing while every disk is saturated: the repair lag reached 20 s, against 15 s before.
- In `overload.toml` on disks of 40 MB/s, among those five benchmarks, the longest gap fell from 12 s to 6 s, and the light sites' p99 from 7.1 s to 2.0 s. We did not trace the 6 s.
- The store still queues up to 64 MiB, and a peer's link as much again. Those should be bounded by time too.
