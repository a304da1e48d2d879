# Thousands of sites on a shard, within the limit

`crowd.toml` and `crowd-20k.toml` are sustained, and `crowd-20k-links.toml` comes through its paused leader. [Reading changes](reading-changes.md) had made a read cost what has changed.
What was left was a cold start, and four ways in which lateness made more work.

## How we knew

A quarter of `crowd.toml` on six cores collapsed as the whole did on 32, so it could be profiled cheaply. `bench --by-second` then showed *when* each run was late: in its first seconds, or from the pause on.

## What we found, in order

**1. Reads that overlap rebuilt each other's changes.** They start from the same list, so a read that takes a second is sent a second's changes, and so is each of the 80 beside it.
Every change copied a block of 5 kB, and the recorder compared all its lines again. That was half of the load generator's time.
A rebuild now starts from the blocks of the reader's latest list wherever those have no later change. The digest still decides, and a mismatch falls back on the list that the read named. Blocks have 16 places instead of 64.

We did not let reads of one shard share one request. That would end the loop too, but the nodes would get fewer reads than the workload names.

**2. The record held every list whole,** at a byte a line: 3.6 GB for `crowd-20k.toml`. It now holds a list as its difference from the reader's last.
The recorder finds that by comparing the two lists, and takes nothing from what the node said had changed. The checker still gets every list whole.
*Our mistake:* it first had an array for all the network's sites in each shard. On `national.toml` that was 2.5 GB of barely used memory, and a quarter of the generator's time.

**3. Every shard was blended from nothing when its first reader came.** For 24 shards of 20,000 sites that is about eight seconds of processor time on each node. Receipts waited, and sites that heard nothing began to dial.
This was the gap of 12 s. A node now follows shards of 1,024 receipts or more before anybody asks.

The price is that uploads to such a shard are blended though nobody may read them. One goroutine does it, and it begins no shard once three quarters of the cache are full, which is about 130 shards of that size.
It does not stop for a busy disk, since a burst of uploads is just what leaves a shard cold. We have not measured it near a cluster's peak.

| a quarter of `crowd.toml` for 25 s on six shared cores, one run each | p50 | p99 | longest gap | generator's CPU |
| --- | --- | --- | --- | --- |
| before | 4.6 s | 13 s | 6.5 s | 55 s |
| with 1 and 2 | 26 ms | 6.3 s | 3.8 s | 38 s |
| and 3 | 21 ms | 492 ms | 0.7 s | 21 s |

On VMs, `crowd-20k.toml` had a p99 of 2.5 s without 3, and 965 ms with it. The rest was the readers' first lists: each was asked for again every 300 ms while its 1.5 MB were arriving. Without that the p99 was 236 ms. Each is one run.

**4. The nodes ran out of descriptors in the pause.** The VMs allow 20,000 open files, so a port has 15,000. Each site keeps a stream and a connection for its questions, and neither could be closed for room.
So the sites of the paused node displaced each other's handshakes until it woke. Idle connections now give way when sites alone fill three quarters of the port.

That was not enough while the generator also kept a third connection for each site's repeats. It gives those up when its own descriptors are short, so we lowered its limit to 15,000, which costs a handshake for each repeat.
**A node whose port is full of open streams still turns sites away.** The unit file allows 131,072 files, where none of this arises.

**5. A read chose its base before it waited for a connection.** With a node away the readers queue, so each read was sent the changes of its whole wait, and two nodes never caught up. The base is now chosen last.

**6. The node that woke took a third of the reads at once.** While it lacked payloads it sent each read's whole list to a peer, and afterwards it blended every shard from nothing.
It now gives readers the advice of a slow node while its long lists are cold. We thought of refusing those reads, but under a lasting overload every node can be behind, and all would refuse.

**7. Late uploads were dearer to read back.** The later the auditor is, the more uploads have been replaced, and it then asks for their own versions. Those now start from a copy of the followed sums, or from the sums of the last such read if that is nearer.
*Wrong guess:* that the copy would always be nearer. When such reads queue, each is seconds from the newest version and close to the one before.

| `crowd-20k-links.toml` on three 8-core VMs, one run each | load VMs | longest gap | fast-link uploads over 1 s, outside the pause |
| --- | --- | --- | --- |
| with 1 to 3, and a pause of 20 s | 3 | **41 s** | not measured |
| with the pause of the file | 3 | **11 s** | **18%** |
| idle connections give way | 5 | **11 s** | **5.9%** |
| no connections kept for repeats | 5 | 2.4 s | **5.3%** |
| fewer hedged reads | 5 | 3.0 s | **8.2%** |
| 5 and 6 | 5 | 2.0 s | 0.20% |
| the nearer sums of 7 | 5 | 2.2 s | 0.02% |

## Measurements

All are at the commit "blend: a payload that is gone costs only its own pool", and every run is here.

`crowd.toml` on a quiet 32-core machine with its data on disk, in turn with `e63aae4`. Each build used its own generator. Every record was checked, and none broke a promise.

| build | p99 | readers' p99 | longest gap | nodes' CPU | generator's CPU |
| --- | --- | --- | --- | --- | --- |
| `e63aae4` | **22.3, 2.6, 1.8 s** | **24.7, 3.0, 1.7 s** | **27, 4.2, 3.2 s** | 644, 395, 391 s | 519, 286, 280 s |
| now | 90, 43, 46 ms | 36, 14, 14 ms | 0.41, 0.27, 0.32 s | 297, 268, 267 s | 165, 149, 151 s |

The untimed prefill took 19 s, against 12 to 14. We did not find out why.

Three 8-core VMs, with five for the load. The figures are those of the worst load machine. No upload was missed. The first record of each crowd was joined and checked, and broke no promise.

| workload | counted a second | p99 | readers' p99 | longest gap |
| --- | --- | --- | --- | --- |
| `crowd-20k.toml` | 12,000 | 151, 156, 148 ms | 90, 100, 71 ms | 0.21, 0.28, 0.38 s |
| `crowd-20k-links.toml` | 11,900 | see below | 518, 972, 541 ms | 2.10, 2.31, 2.21 s |
| `headline.toml --whole-lists`, 40 s | 25,300 | 332, 209, 311 ms | 181, 100, 122 ms | 0.37, 0.42, 0.34 s |
| `headline.toml`, 40 s | 25,300 | 179 ms | 92 ms | 0.23 s |

With links, 0.03%, 0.03% and 0.00% of the uploads on fast links took over 1 s outside the pause, so their p99 there is within the limit. The slowest took 1.7 s, just after the node woke.
"Outside" leaves out the uploads that were due from 28 s to 41 s, since the pause was sent by another machine's clock. `bench` itself calls these runs not sustained, because it counts the pause and the satellites.

## Not done

- Rebuilding an earlier version's list still costs the whole shard, and was a tenth of a node's time in the pause.
- The leader's sampling of uploads goes through all of a shard's sites for each sample, under the state's lock. That was 3 to 7% of the leader's time.
- With zones, a node that does not own a crowded shard still sends its whole list to an owner for each read, and no node advises readers to leave.
