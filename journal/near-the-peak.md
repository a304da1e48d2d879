# A failure near the peak

Several mechanisms that were made for faults did harm when a node failed under a heavy load. Each was found by having every node log its
room, its waits and its verdicts four times a second. Figures are single runs on 8-core VMs unless they say otherwise, and
[docs/performance.md](../docs/performance.md#healthy-and-through-a-failure) has the repeated ones.

## The problem

Three machines held 30,400 uploads a second through a kill at `4ee6a8a`, and later code did not. On fifteen, with 110,000 a second from 20,000 sites,
killing the leader left a gap of 35 s and a median wait of 21 s. In neither case were the disks or the processors full.

## What we found, in order

**1. A full link was taken for a narrow one.** At 2 Gbit/s the VMs' links queue for 20 to 40 ms, and under load a receipt now and then takes over 0.3 s. Together those made the
verdict [congested](slow-nodes.md), which halves the room and limits reads. One node had 7,300 sites waiting for a room of 2 MB, while its receipts took 46 ms.
Nodes that had nothing to do with the failure limited their reads for a tenth of the run or more. Now a link that carries 80 MB of payloads a second is never congested.
With that alone, six of the eight load machines saw a p99 under 0.84 s, where all had seen over 16 s. On the next set of VMs the collapse came back, for the reasons below.

**2. A returning node fetched at full speed,** since its own disk and link had time. The two peers that sent it 0.7 Gbit/s had none. The repair now gives way while sites wait for room at
any healthy node. We did not measure this by itself.

**3. Hedged reads fed on themselves.** A read that took 100 ms asked one more node, and another every 100 ms after that, up to all fifteen. Each try that lost closed its connection.
A read is now hedged once, and at most one read in ten is. The Python reader has a bounded number of reads under way, so it was left as it is.
*Wrong guess:* we took this for the reason why the load machines that had readers collapsed. They still did afterwards: see 6.

**4. The next leader inherited the dead one's clients.** The voters all kept the same slices, and a failed node's clients go to those that keep its slices. So the new leader took
half as many clients again, and their handshakes, while it sent the log to fourteen nodes. It was then judged slow, and handed the lead to a node in the same position.
In large zones no two voters now keep the same slices. That costs nothing, where a smaller share for each voter would have cost the other nodes 7 to 11%; we did not build that.

**5. Fifteen seconds of absence took two snapshots.** The 64 MiB of log that are kept last nine seconds at this rate. The leader sent the whole state twice, for 9 to 18 s each time, and the
node answered again after 26 to 31 s. The log is now held for a minute for a silent peer, within the bound that there already was for one that is catching up.

With 4 and 5, on the set of VMs where the collapse had come back, no node was judged slow, no snapshot was sent, and each node's batches took a median of 31 to 41 ms throughout.

**6. The load machines.** Two or three of the eight still saw waits of 20 s, and the others under 0.9 s. They had four cores, and over a quarter of their time went into recording lists for the checker.
The later runs use load machines of eight cores. The same mistake hid a gain on the cloud disk, where `lanternway.toml` failed with one such machine and held with two.

**7. Waiting sites asked every node.** With load machines that could keep up, and on slower VMs, 110,000 a second collapsed outright: 84,000 were counted, and 546,000 uploads had no answer when the run ended.
A stream that hears nothing for a second asks its node over a new connection, and then one more node every 0.3 s. Within ten seconds of the kill all fourteen nodes were at 80% of their processors.
Nodes that do not hold a stream's shards are now asked only every 2 s. In the next such runs, on other VMs, several groups of owners went on undisturbed, and the crowded ones did not recover.
We have no pair of runs on one set of VMs for this change. A Python site sends all its shards to one node, so a failed node's sites spread over all the others in any case.

## What is left: a storm of handshakes above the capacity

**With 20,000 sites, a group of owners that cannot keep up does not degrade gracefully.** Some 8,000 streams then wait for room at each of its nodes, for longer than a second, and their handshakes take
20 to 40% of those nodes' processor time. The gap was 37 to 56 s. No receipt is lost, and the sites keep their uploads, but the cluster counted only 60 to 90% of what was offered until the load ended.
With 634 sites the same overload leaves a gap of a few seconds.

Two things feed it that we did not change. A node turns new requests away once 8,192 sites are waiting, and each comes back with a new handshake. And these VMs allow a process 20,000 open files,
so a node's port holds 15,000 connections, of which a failover needs 10,000 before anybody asks a question. We did not test with more.

## Tried and not kept

**Pulses** (`0c7a6e2`, removed in `94c02e5`). A node sent an empty line every 0.4 s to a stream that was waiting for room, so that the site need not ask. In the first form the site still moved after 2.5 s.
In the second it stayed, and the node pulsed only if no other owner had room. These are single runs on one set of fifteen VMs, from 20,000 sites, with the leader killed.

| offered a second | no pulses | first form | second form |
| --- | --- | --- | --- |
| 90,000: p99, longest gap | 0.44 s, 1.4 s | | 0.62 s, 1.0 s |
| 110,000: counted a second, longest gap | 89,800, 56 s | 74,900, 49 s | 91,500, 37 s (a run of 45 s, the others of 60) |

Handshakes took 37% of a crowded node's time without pulses, and up to 40% with them. So most do not come from streams that are open and waiting, as we had supposed. They may come from those that were turned away.

**Deferring copies when a link or a processor is the limit,** and not only a disk. We forced the nodes to defer, which is the most that any such verdict could gain.

| | offered a second | every copy: counted, p99 | deferring: counted, p99 |
| --- | --- | --- | --- |
| three VMs, one of them short of processor time | 48,200 | | 39,975, 15.5 s |
| fifteen, every node deferring | 150,900 | 141,824, 13.5 s | 148,049, 8.9 s |
| fifteen, only those above 225 MB/s | 150,900 | | 144,175, 6.3 s |

No rate held that had not held before. On fifteen the busiest shard still falls whole on two nodes, which wrote 255 MB/s in either case.

**Moving slices by their load** was not built. A move takes three changes of the membership, each of which voids the records under way, and copies gigabytes at full size. Clients would have to learn the placement again.
It is what the headline on fifteen needs next: see [the bottleneck there](../docs/performance.md#healthy-and-through-a-failure).
