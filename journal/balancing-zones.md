# Balancing zones

## The problem
Partitions moved only when an operator added or removed a node. So a node that stayed dead left its shards in two zones, and if it voted it left
the cluster with two votes: `status` said that it survived nothing until somebody acted. On fifteen machines, the hottest owners took 25% of the uploads
where 20 would be even, and the fifth of the shards that fell behind did so while other nodes had five idle cores.

## Two time scales
A move copies gigabytes, and each of its three changes of the membership voids the records that are under way. It cannot be what keeps a p99 within a second.
That is the job of the majority: an upload needs two owners of three, a read goes to an owner that is prompt, and a slow node sends its sites away.
What the majority cannot do is to restore the third copy. So moves are for troubles that last, and may take minutes.

| option | why it was or was not chosen |
| --- | --- |
| Send a zone's copy to a neighbour of an owner that is behind | It reacts at once, but a payload's place would no longer follow from the membership. The fence, the repair, the inquiry and every reader rest on that. Not built. |
| Weights in the membership, from which each node derives the shares | It needs a stored field, and a hot partition cannot be expressed as a weight. Not built. |
| The leader changes what is due, and the existing three steps do the rest | Chosen. No stored format changes, and a wrong plan cannot lose anything. |

The planner, `node/balance`, is a pure function of what the leader sees every five seconds. Its memory is the leader's own, so a new leader waits afresh. That errs on the side of not moving.

## When
The wait is the time that copying a node's share takes at 10 MiB a second, from 1 to 15 minutes. A fixed ten minutes would leave a small cluster exposed for no reason, and a fixed minute
would copy a national node's 11 GB at every reboot.

A slow node is well again once it has less to do, so any rule that gives work back will flap. The wait before that doubles with each relief. In the planner's test, a node that is slow
only with its whole share causes at most 20 moves in a day.

The time counts only while another node of the zone is well. Otherwise the first node to return from a zone's outage would be given everything.

## Which partitions
A node cuts its uploads into a batch for each group of owners, and zones that are alike have only as many groups as a zone has nodes. So the planner prefers partitions whose owners
in the other zones share much with the taker and little with the giver. A node that returns then gets exactly the partitions that it had. With a hot shard on fifteen nodes, the three zones
move alike and stay at five groups, and the busiest node ends within a tenth of the least that is possible.

## The vote
A voter that holds nothing passes its vote on, by the joint move that a removal uses. It was tempting to let it stay as a learner with its id. But the fence's argument assumes that an id
never goes from voting to not voting. So it gets a new id, and comes back as a machine that was removed and added again does, which the model and the simulation already cover.

`go test ./test/simulation -run Reassigned -first 100 -seeds 900` has the leader make arbitrary plans amid faults. Its 300 runs passed.

## Measured
On a quiet 32-core machine, three runs each in turn at b5cc1c34, with `TMPDIR=/dev/shm logitx bench FILE`. These faults are too short for a move, so they show what the majority hides.

| workload | counted a second | p50, ms | p99, ms | longest gap, s |
| --- | --- | --- | --- | --- |
| `province-zone-lost.toml` | 29,650 to 29,710 | 282, 108, 109 | 6,065, 1,565, 1,448 | 8.1, 3.3, 1.6 |
| `province-slow-node.toml` | 29,740 | 79, 79, 85 | 1,421, 1,398, 1,491 | 1.5, 2.0, 2.2 |

No run missed an upload or broke a promise of safety, and **none was sustained.** In all six the longest gap began in the first tenth of a second, ten seconds before the fault, when every site
asks for its assignments and has a model scored. The plain workload does the same. The nodes and the generator use 24 of the 32 cores on average, and the generator itself lagged by 130 to 670 ms.

Moves under load were run once each, with six nodes and the generator on three busy cores, at 1,300 to 1,500 uploads a second:

| scene | what the leader did | p99, ms |
| --- | --- | --- |
| One node has a tenth of a core from 5 s to 100 s. | It halved that node's share at 79 s. | 338 |
| One shard gets two uploads in five, for 130 s. | It evened out all three zones in one plan. | 199 |

No move has been measured at national size.

## What went wrong
- **A move made `status` say that the cluster survived nothing,** since what the taker had yet to copy counted as under-replicated. The old owner has the zone's copy all along, so those payloads are now left out.
- **A healthy node was halved for its peers' fault,** as an independent check found: it was overdue only because the other copies were away. That now counts only while every owner serves.
- **Twelve rounds of five seconds span 55 s.** The test on running nodes saw a move after 58 s.
- **Ties went to the lowest partition,** so a node that returned to a zone of two got partitions 0 to 119, and all the shards of a small exchange. They are now visited at a stride.
- **An heir that never started** could have been promoted beside the member that got the vote in its place. Found by reading; that promotion now ends the heir's seat.
- **Taking half of a disk's free space at a time** was the first rule for room. Repeated every round, it fills the disk. The rule is now a level, two thirds.

## What is left
- One shard is never divided.
- Load is measured in uploads. A node that is hot with reads is relieved only once it turns slow.
- A node that reboots while it takes partitions over is healthy only once it has copied them.
- An operator cannot turn the moves off for a planned outage of one node.

Release 0.5 [removed the evening out of hot shards, and goes by measured bytes](bugs/LOG-204-moves-that-fill-disks.md).
