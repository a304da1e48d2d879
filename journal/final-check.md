# The final check of release 0.4

An independent check recorded what clients sent and got while nodes failed under load, and held the record against [the promises](promise-list.md).
On 983786759 it saw no lost receipt and no wrong version, list or label. One wait is longer than promised, and [one run of 42 failed](#the-run-that-failed) on crowded cores.

All nodes were real processes on one shared machine, with their disks in memory. Most runs had two cores for the nodes and the clients together, so the times are only a guide.

## Finds

| find | outcome |
| --- | --- |
| The log backup's checksum rewrote [due slots](expiry-behind-the-step.md) under the read lock. The race detector showed it with ordinary sites. | Fixed in 7000b13c8, before the change was merged |
| After an erasure, a new payload could overwrite one that a save was still reading. This was found by reading. | Fixed in the same commit |
| A leader that alone is held to 0.05 cores makes sites wait 3.9 to 9.7 s, if the nodes are 30 ms apart. Release 0.3 had 5.5 s, and a paused leader costs 2.8 s. | Open: [STALL-35](bugs/STALL-35-leader-that-alone-is-starved.md). It cost 4.3 s on the final commit. |

## The runs on 983786759

| runs | what they were | what was checked |
| --- | --- | --- |
| 14 | [The crosscheck](../test/crosscheck/README.md) with added faults, on three nodes, five, and six in zones. Two mixed this release with 0.3. | 5.0 million operations, 493,560 receipts and 512,593 versions |
| 5 | The same, on a build with lowered thresholds | 1.4 million operations, 91,032 receipts and 93,809 versions |
| 6 | `logitx bench`: a storm on a store larger than its cache, the same store in zones, overload, starved nodes, slow disks, and 2,000 sites on 12 shards | 204,388 receipts with none missed, and 31,232 recomputed versions |
| 3 | Python sites, readers and agents of this release and of 0.3, through six restores from the log backup | 4,887 receipts, 145 uploads that returned, and 13,141 reads |
| 2 | Expiries of 100,000 receipts at a time, beside a kill, a wipe, a restart, an erasure or a backup | 797,600 expired receipts, and 816,245 answers against a model |
| 4 | Random mutes, erasures, appends, deletions and bounds, while receipts expired every second and nodes failed | 1,119 acts, 65 faults, 105,914 receipts and 84,699 answers |
| 8 | The drills `fork`, `differ`, `undecided`, `flipped_read`, `lost`, `erasure`, `long_lists` and `restless` | 122 checks |

The lowered thresholds let a light load reach what only a large cluster would. The nodes' logs showed postponed compactions, repair in spare time, resting sums, passed entries and replaced due slots in those runs.
One Python run and three of the random ones used such a build too. Two of these had the race detector, which reported nothing.

In the random runs and in one of the expiries, one node ran e1fc4b995, which rewrites expired slots at once. The nodes' hashes never differed, and in the random runs both builds replayed the log backup to the same state.
One random run freed slots, for which both builds had that threshold at zero. The added scenes and scripts are not in the repository.

## Promise by promise

| promise | covered | not covered |
| --- | --- | --- |
| P1: a receipt survives a minority, and counts once | Kills, wipes, old disks, power cuts, torn writes, and full or damaged disks. Retries, conflicts and cut frames. Killed sites. Horizons of 12 to 20 s. | A horizon of days, and real disks' own caches |
| P2: versions only rise, and list exactly their receipts | Order in real time, also across restores and overrides. Lists, their changes, and labels bit for bit. | Shards of 10,000 sites |
| P2: a node that differs stops | One node had a planted bug in a slot or in its expiry, also as the leader and beside a dead node. It was outvoted all five times, and rejoined once its state and ledger had been taken away. Forked ledgers, and a flipped bit. | A large state, whose pass takes minutes. What that node answers about the spoilt exchange until it is found. |
| P3: stale uploads are refused, and nothing is dropped | The exact bound, every fate, large expiries, erasures and lost uploads. The generation's pace while each node's clock jumped by up to 47 hours. | Wrong clocks at the sites or at the log backup |
| P4: receipts resume within 3 s | Outside the failed run, the longest gap was 1.6 s in the crosscheck, and 2.1 s under overload. Votes and partitions moved after 63 to 65 s. STALL-35 breaks it. | The crosscheck sets no limit of 3 s while a node that is needed is starved or has a slow disk. Narrow links, five zones, and more than six nodes. |
| P4: a cut-off minority refuses within 5 s | The slowest refusal took 2.6 s. | A cut-off node with under 0.2 cores |
| P4: a node with an old or empty disk catches up first | Traps, snapshots, and wiping every node in turn | |
| A restore from the log backup undoes no confirmed act | An erasure came under a second before each loss of all disks. Only receipts of the last 3 s were undone, and each active site's last upload counted in the end, unless it had gone stale. | An encrypted or damaged folder, and a job that is behind |

The worth of the consensus, the dashboard and hostile callers were not checked. The store's cache was imitated, and no node was really short of memory.
Compactions were seen to be postponed only with lowered thresholds.

## The run that failed

One zoned run had a gap of 45 s, and ended when `status` timed out. Its scene takes about 1.8 of its two cores, and an unrelated load shared them for its first 90 s.
The client itself stalled: its timers fired as little as a sixteenth as often as they should, and a refused connection to a dead node took it up to 30 s. It stalled again for 100 s after that load had ended, which was not traced.

Two rules that are not about time broke once each, in one request that lasted 10 s. It got `cut_stream`, and its answer ended early, which fits a client that gave up while sending.
The same seed then passed on two cores and on four, and so did two new seeds, with gaps of at most 0.85 s. The counts above include all five runs.

On an earlier commit, a restore of a backup that was taken among wrong clocks held the check up for ten minutes, and then passed. That fits [the documented wait](../docs/guides/backups.md#what-may-still-wait), but was not traced.

## The checkers catch planted errors

| checker | what was planted | result |
| --- | --- | --- |
| The crosscheck | All disks were rolled back, which really loses receipts. | 29 rules broke. |
| The crosscheck and the lab's checker | Their own tests forge records. | All were caught. |
| That of the Python sites | Eleven forgeries of each run's record | All were caught. |
| Those of the expiries and the random acts | A build that calls due slots live | Both runs failed, and the model named the wrong fates. |

## The tests that were changed

These are the changes from e1fc4b995 to the final commit, and two from just before.

| test | verdict |
| --- | --- |
| The helpers of `internal/node` that ask again after `no_quorum` (c2b70042c) | They are as strict in what their tests assert. They no longer notice a stray `no_quorum`. |
| `TestAStudentWhoReadsMoreShardsThanFitFindsSomeSumsAgain` (3a562f0bf) | It is as strict: some sums must be found, and not all. |
| `TestTheSlotsThatReceiptsWaitForAfterAnExpiryDoNotGrowWithTheSites` | It now passes, with the same bound. It counts the slots that are no longer due, and also requires that all have expired. |
| The checker's `needs-sound-majority` | It is the same until a zone's voter has been out for 55 s. It is then **laxer** for the rest of the run, because the vote may have moved. |
| The answers of old disks and backups in `test/compat` | They are **slightly weaker**: the key `release` is not compared, since it is not saved. |
| The load generator | It is **easier** on the nodes. From 1,000 sites it keeps the connections for scores open, and with zones it spreads late scores over the nodes. |
| `checkNewest`, `TestACompactionThatCannotReadKeepsItsSegment`, `TestANodeThatReturnsIsNoBlenderUntilItHasItsPayloads` | They are stricter. |
| The others | Only names, signatures or expected words changed, or assertions were added. |
