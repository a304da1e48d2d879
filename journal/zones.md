# Zones

## The problem
With every node holding everything, each upload's 7 kB crosses every node's network card and disk, so a fourth machine adds nothing.
Its record in the ledger is about a hundredth of that. All figures here are our own.

## Divide the payloads, and keep one ledger
A Raft group for each range of shards would divide everything. It would also end the one generation clock, exports of one instant and
one fence, so we did not build it. With one ledger, every rule and every answer stays as it was, on any node; only "which disks must
have this payload" changes. The price is a ceiling: each node still applies every record, and keeps every slot in memory. In a profile
of nine nodes at 12,700 uploads a second, applying took 0.65 of a node's 12 CPU-seconds.

One node of each zone votes, so a commit needs two syncs however many machines there are, and losing a zone loses one vote. Raft
confirms each read by a heartbeat to every follower; we drop those to nodes whose answer it would not count.

## Shares are in the membership
Consistent hashing would need no table, but it cannot say "half moved", and gives uneven shares on five machines. Instead each member
has three sets of 240 slices: due, kept and held. A record already names the epoch and the disks that synced it, so moving a slice
is one more change of epoch, and the fence needed no new rule. Zones of equal size get the same sets. A node's batch then goes to two
peers, as without zones, and not to all of them.

A move takes three changes, not two. Between the new keeper's report that it has everything and the switch, more uploads are counted
on the old keeper alone. Letting go at the switch fails the model in `roster/zones_test.go`. Not waiting for the new keeper at all
fails that and the simulation, and lost payloads in one of three runs of `torture --only hand-over`.

On a busy 32-core machine, with six nodes and 7,600 uploads a second from two load processes, adding a node took 2.5 s (215 MB), and
removing the leader 1.0 s. The longest wait for a receipt was 0.27 s, with no violation. In `logitx bench workloads/zones.toml`,
which kills one zone and wipes one, it was 0.38 s.

## Gaining zones without a restore
Zones were fixed at `init`, so a cluster that outgrew three machines needed a restore, and with it an outage and a new history.

Three nodes without zones already are three zones of one node: the same nodes make a majority of the votes and of the copies, and each holds
everything. So `logitx node set-zones` is one change of the membership that only writes down names and full shares. It has no steps for a crash to
fall between, waits for no payload, and works with a node down. The existing moves do the rest. The nodes' files stay as they are, since only `create` reads a file's zones.

Two other designs were considered and not built. Naming one node's zone at a time would give memberships that are half zoned, which every count of copies would have to
understand. Putting five voters straight into three zones is unsafe, since votes and copies would count differently before and after the change;
`node remove` already waits for the right copies, so the refusal points to that.

A cluster that 14aac4f5 had created was upgraded, and then given zones and three more nodes under 600 uploads a second, all on three cores with data in memory.
The leader was killed while partitions moved, and a zone was wiped afterwards. In two runs all 36,000 uploads counted with no violation, and the longest gaps were 0.37 and 0.41 s.
A Python site of each release uploaded throughout. The first run also removed node1, and its slowest read-back took 5.1 s, against 0.43 s in the second: the generator
knew only the first three addresses, of which one was left for that long, and it reads back at another node than the one that gave the receipt.
500 simulated runs with random faults passed (`go test ./test/simulation -run GainsZones -seeds 1500`).

## Reads at a node that does not hold the shard
At first such a node fetched the payloads, which needed no new code. Since cd8aaef it sends the list to a holder and gets the labels: for
634 voices that is 46 kB out and 14 kB back, against 4.4 MB. It still fetches if the holder fails. For the first two rows the client was
built to ignore the placement. Two runs each on one 8-core VM, with
`logitx bench workloads/headline.toml --nodes 9 --zones 3 --scale 0.2 --duration 20s`:

| | CPU-seconds, all nodes | read p99, ms |
| --- | --- | --- |
| any node, which fetches payloads | 82.5, 86.9 | 14.5, 16.2 |
| any node, which asks for labels | 76.4, 84.1 | 11.5, 15.2 |
| the client goes to a holder | 68.7, 69.8 | 11.1, 10.8 |
| three nodes, no zones | 35.8, 36.6 | 8.4, 8.4 |

Asking gains little here, where most shards have few voices and the network is free; we kept it for full shards on real networks, which
we have not measured. Nine nodes use nearly twice the CPU of three at this light load, so zones are not for a cluster that three can carry.

## What went wrong
- **The guard on replacing a node counted the old machine's word for the new one**, since reports go by name. Found by reading;
  200 random simulations did not find it even with the guard removed, so it has a scenario of its own.
- **The heir of a voter said "sound" before it had the vote.** An operator may then lose another disk, which was one of two voters; 3 of
  6,000 simulated runs were reported stuck. In a zone a vote says nothing of payloads, so the heir now votes as soon as it has the log.
- **A returning voter took 18 s to catch up by 4,600 entries**, while a node without a vote beside it took 0.4 s (torture seed
  1000000038). Raft repeats an unacknowledged append for every answer to a heartbeat, and only voters get a heartbeat for each read: 182 and
  237 MB of copies went into a link of 60 Mbit/s. Large appends are now repeated five times a second at most, with or without zones.
- **The load opened only one of a site's streams before the clock started**, so nine nodes began with a gap of 2.7 s, all handshakes.
- **`zones/lose` did not record the zone that it destroys**, so when it also killed the leader, torture took the cluster to have a majority.

The first run of `logitx torture --seed 1000000000 --runs 96` failed twice, for the third and the last of these. Afterwards those 96 and
16 more passed (ceb88ba, longest gap 1.9 s), then 48 from seed 1000000200 (4991248) and 36 from 1000000300 (5a63105).

## At fifteen machines
Each step was looked for in profiles of fifteen 8-core VMs. Every set of VMs was different, and one or two in each were slow, so few of these gains have a clean before and after.

1. **The state's writes**, a quarter of each disk: [state-layout.md](state-layout.md). At 139,000 a second the busiest disk went from 337 MB/s to 297, in different sittings.
2. **The one goroutine that applies.** At 160,000 offered, the cluster counted 132,000 with a median wait of 600 ms, and neither disks nor cores were full. That goroutine was
   busy for 52 to 71% of the time. Past 400,000 unsaved rows it saved them itself, a guard meant for replays that this rate tripped every time; now it wakes the saver earlier (`0cb303d`).
   The rest was waiting for memory. A record's searches now go in step, and unsaved rows are chained without a map: 1,471 ns an upload became 1,011 in
   `go test ./internal/fsm/state -bench Apply` (`77352a7`). The next set of VMs counted 156,000 with a median of 180 ms, and a p99 still over 10 s.
3. **A slow node made itself slower.** Once it was behind, each read fetched the payloads that it lacked and threw them away, over the link that it needed to catch up. It now has
   a peer make the labels (`c756985`). On three VMs, one of them slow, at 40,600 a second and in turn, the hot shard's p99 was 2,392 and 5,909 ms before, and 1,444 and 492 after.
   That node wrote 273 and 168 MB/s of the 312 that were due, and then all of it.
4. **With 20,000 sites** a node has 6,700 connections, and a heap past the size at which it allows only 8% of garbage. Collecting took a fifth to a third of its CPU; the allowance now grows with
   the goroutines (`1c7eb2a`). We guessed that the rest of the collapse, always some 25 s in, was all shards growing their slots at once, and put slots in pages (`f758ca1`, and 1,134 ns an upload). **The next run collapsed just the same.**
   The stretch, on four sets of VMs: 76,000 counted, with misses; 107,000 with a p99 of 10 s; 101,000 and 16 s; and then, with no further change to the server, 110,000 and under 0.2 s, three times.

**Still open**
- **The storm that follows a slow node.** A stream that hears nothing for a second asks other nodes, each over a new connection, and later keeps trying its home. With 100,000 streams, handshakes
  took 18 to 31% of the CPU of the nodes that we profiled. A longer wait after each failed try at home is the first thing to test.
- **The hot shard's reads.** Its p99 was 1.1 to 2.4 s in ten runs of nineteen on nine and fifteen machines, once at the lowest rate of its size and with receipts prompt. Reads of one shard take turns in `blend`,
  and in overloaded runs we saw 81 and 2,193 waiting there; we have no profile of such a run as these. The keepers' disks also get 50 MB/s more for some seconds when the slots are compacted.
- **Slices by load.** The hottest keepers take 25% of the uploads and the coolest 15%, where 20 would be even. Moving slices by their load was not built: on the VMs where we looked, the group that gave way
  first was not the hottest but the leader's, which also sends the log to fourteen nodes, 1 Gbit/s at 160,000 a second.

## Left as it is
- The Raft host changes one voter at a time, so a vote moves through four voters, two of them in one zone. Joint consensus would close that
  window of two commits, but the fence's argument would have to be made again.
- One very hot shard still falls on one node of each zone. [Partitions now move by themselves](balancing-zones.md) from a dead, slow or hot node.
