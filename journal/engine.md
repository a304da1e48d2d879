# The engine: hosting Raft

Figures are our own unless they say otherwise. They come from a 32-core machine that was busy with other work, so bytes
and CPU time are to be trusted more than waits.

## The library
etcd's Raft, v3.7.0, unmodified. The research notes compared five engines and measured this one at the disk's limit with a
quarter to a third of Ratis's CPU. What decided it for us is that it does no I/O: a node with an old disk can be fenced
from outside, and the whole can be simulated. We built no other.

## A pure replica, and a thin host
`ledger/replica` has Raft, the fence, election timing and the care of the membership, with no I/O, clock or goroutine.
The host calls it under one mutex and hands its output to queues. So the [simulation](fence.md) runs the real decisions,
and a slow sync, peer or `Apply` holds up nothing else.

Three choices follow from that:

- **All of the kept log is in memory** (64-96 MiB, and up to 512 while a peer is catching up). The disk is read only at a start.
  Raft panics at a failed read, and now never meets one.
- **Raft is told at once that entries are stored.** Only acknowledgements and votes wait for the sync. Left to itself, the
  library's asynchronous mode applies nothing before the local sync, so a node with a slow disk would make its clients wait
  for entries that a majority already has. The price: after a crash the machine may be ahead of the log, and the log is
  then made to follow it.
- **Memberships take effect as they commit,** not when the machine reaches them. One voter changes at a time, so there is
  no joint consensus, whose stalls the research notes list.

## The log on disk
The design said Pebble. Since the log is never read back while running, we built both. One sync of three entries of 1,600
bytes, 60,000 times, trimming as a node does (`go test ./internal/ledger/logstore -run - -bench . -benchtime 60000x`):

| | bytes written a sync | CPU a sync | wait |
| --- | --- | --- | --- |
| Pebble (f6d595f, removed in 9ac0d5f) | 23,041 | 230 us | 409 us |
| **segment files, reused** | 8,951 | 126 us | 420 us |

The files also let us tell a torn tail from damage, keep what precedes the damage, and wait out a full disk; to Pebble a
failed commit is fatal. They cost about 400 lines. A test cuts the power at every file operation, and another flips a bit in every byte.

## How long a batch gathers
A batch costs every node a sync and several messages, whatever its size. An idle node sends at once; a busy one at most once
an interval. `logitx bench workloads/headline.toml --scale 0.3 --duration 15s --profile DIR`, one run each, three nodes together:

| interval | the ledger's CPU | all CPU | due to readable, median |
| --- | --- | --- | --- |
| none | 14.2 s | 64.8 s | 10 ms |
| 3 ms | 8.2 s | 56.1 s | 17 ms |
| **6 ms** | 5.5 s | 50.1 s | 25 ms |

The target allows a second, so we took 6 ms. The load on the machine rose during the series, which inflates the later waits.
Most of what remains is system calls, whose number no longer grows with the rate.

## Failover
Raft's own timer is random over a whole timeout and cannot be seeded, so followers are never ticked. They drop a leader after
700 ms of silence, or at once if its connection closes, and then stand in turns 200 ms apart. Pre-votes make an early try harmless.
Ticks are counted, not timed, so a node does not take its own stall for its peers' silence.

From the fault to a receipt and a read at every remaining node, in simulated time. Median and longest of 300 seeds, three nodes
(`go test ./test/simulation -v -run Failover -seeds 3000`):

| the leader | 1 ms between nodes | 100 ms |
| --- | --- | --- |
| is killed | 0.10, 0.42 s | 0.58, 1.02 s |
| loses power, is paused or cut off | 0.80, 1.06 s | 1.28, 1.63 s |
| can send but not hear | 0.92, 1.29 s | 1.45, 1.80 s |

With processes, `logitx bench workloads/failover.toml` had no violation and no miss in two runs, and longest gaps of 1.82 and 1.44 s.
A leader whose syncs took 500 ms or 5 s longer handed over after 1.2 s. With five nodes 100 ms apart, under one-way cuts,
slow disks, a kill, a pause and a power cut of all, the longest gap was 2.21 s.

What we had wrong:

- **We left a deaf leader to CheckQuorum.** That looks once a timeout, so the leader held its followers for up to two: 2.85 s at
  100 ms. It now steps down by our own count.
- **We thought that applying before the sync was enough for a slow disk.** After an election such a node still learnt nothing for a second:
  the leader repeats its first append until that is acknowledged, and Raft drops a whole append that starts below the commit
  index. We cut off the overlap. Rejections waited for the sync too, though they promise nothing.
- **An append from a dead leader** could arrive after its other connection had closed, and win one follower back for a
  timeout. The followers' turns then collided: 2.64 s once in 100 seeds.
- **Every fourth dial waited 3 s,** for the sake of slow links, so a node took 2 s to return after a cut had healed. The limit now follows the last
  dial that worked; in the next run it took 0.1 s.

## Left as it is
A follower that is cut off from the leader alone refuses, although it could reach it through a third node. A snapshot that
breaks off starts again from its beginning. A removed node's certificate stays valid until it expires.
