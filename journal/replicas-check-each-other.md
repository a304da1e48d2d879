# Replicas check each other

Nodes compare a hash of their logs on every message, and a hash of their states at every step of the ledger's clock.
A node that differs from a majority stops, and keeps its disk untouched.

[docs/design/agreement.md](../docs/design/agreement.md) has the mechanism. This is how it came to be so. The figures were measured on a shared
32-core machine whose load average was between 70 and 100 at the time, so they are upper bounds.

## The problem

Outside testing made a three-node cluster fork, by running `logitx create` a second time on a node that had lost its disk. It
reported that 40 of 40 shards then differed between nodes while `status` said "3 of 3 sound". We repeated that with real
processes, and also with a disk restored together with its rollback marker. In both, the returning node answered a read with
a version that the other two nodes did not have. In the second, the leader also died of a panic inside Raft.

## Comparing logs

These options were weighed by reasoning, and only the last was built.

| option | why, or why not |
| --- | --- |
| The leader commits its hash as an entry, and followers compare when they apply it | The follower has by then appended the other fork's entries to its own, and answered reads. It also makes the leader right by definition. |
| Hashes in the reports only | It leaves up to 100 ms in which Raft's messages flow between forks. That is enough to pass a read barrier or win an election. |
| A handshake before any Raft message | It is safe, but adds a round trip to every start, and covers nothing that happens later. |
| **A claim in every message** | It costs 48 bytes a message and no waiting. Safety then needs no verdict: a node that no majority listens to cannot answer. |

The log hash is an exclusive or of the entries' hashes, not a chain. Each entry's hash includes its index, so order still counts,
and the hashes of a whole log can be worked out from the one that was saved with the state. The log's files did not have to change.

A hash at an index is no use once the log has been trimmed past it, and that is exactly when a snapshot would overwrite the
only copy of some receipts. Keeping hashes at thinning intervals would miss a short fork. A fork begins with a new leader,
so we keep one record for each leader instead.

## Comparing states

| option | why, or why not |
| --- | --- |
| Hash all of the state at one entry | A pass is about 4,000 portions of 36 µs, or 0.15 s at best, during which every node would stop at once. |
| Hash a snapshot of Pebble in the background | The rows would have to be saved at an agreed entry, which makes the apply loop wait for the disk. It would also miss the memory from which answers are made. |
| A sum over all rows, updated at each change | It hashes what the rules meant to write, and so would miss a state that was loaded or restored wrongly. |
| **A portion at every step of the clock** | It reads the real state, at entries that all nodes agree on without any protocol. |

The archive gets the third option, and a background reader that compares the disk with the sum. We first meant to treat a
mismatch there as damage, set the state aside and fetch a peer's. A bug that made the sum wrong would do that on every node at
once, and leave no state to fetch. The node now stops and keeps its disk.

Records are encoded by reflection, by field name and without empty fields. A list of fields written by hand would be faster, but
several changes were adding fields to the state in the same hour, and any of them could have been missed. They were all covered without a line of code.

## What it costs

| what | cost | command |
| --- | --- | --- |
| an upload that replaces another | 55 to 70 ns, and no allocation | `go test ./internal/exchange -bench RowHash` |
| a record of 50 uploads, which is hashed twice | 450 to 760 ns each time | `go test ./internal/ledger/replica -bench EntryHash` |
| a step of the clock, with 2.5 million live uploads | 36 µs on average; the slowest of 20,000 took 1.7 ms | `go test ./internal/fsm/state -bench Hashing -benchtime 20000x` |
| a pass over that state | 16.7 minutes | the same |
| verifying the archive, rests included | 199,000 rows a second | `go test ./internal/fsm/state -bench VerifyArchive` |

That is about 0.1 µs for each upload, where the rules take about 1 µs. The rules' own benchmark could not resolve the difference: three
alternating runs gave 1,021, 985 and 1,134 ns before, and 947, 962 and 1,267 ns after. We have not measured the throughput of a whole cluster with and without.

## What failed, and wrong guesses

- We assumed that comparing committed entries would be enough before a snapshot. The simulation found a node that had given
  receipts, and died before its disk recorded that they were committed. Its claim agreed with the other fork, and a snapshot overwrote
  it. A node now also looks at its uncommitted entries, for a term that the snapshot has from another leader.
- A node could learn the list of members of another fork from the first report of a node that was ahead of it, and never unlearn it.
  It now waits until the sender has heard it, and so has had the chance to compare.
- We took eight safeguards out one at a time, and the simulation noticed only three, because the others cover for each other. Each of those five now has a test of its own.
- To see torture's new rule fail, we planted a bug that gave one version of each shard a wrong generation, on a third of the processes. Two
  schedules passed. We did not find out whether the bug never struck, or the next version overwrote the value before a check saw it.
  A bug that left a lasting difference in one site's row failed the first schedule, and all three nodes stopped.
- Stopping every node for good at a tie would have been simpler. But with one node down and two that differ, the third can
  still decide, so the two only wait.
