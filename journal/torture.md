# Torture

[test/lab/torture/README.md](../test/lab/torture/README.md) says what a schedule does. All figures here are our own, from a 32-core machine
that was shared with other work (load average 50 to 240), with node data in `/dev/shm`.

## Choices

**Real processes, and the bench's own clients.** The ledger's simulation covers far more interleavings, but only of
the ledger. Torture is for what lies between the parts, and that is where its one loss of data was.

**A node is damaged until it says that it is sound.** We could have left a safe time between wipes. Taking the
node's word instead makes that word the thing under test.

**Scenarios beside random schedules.** The case that the fence exists for needs four faults in order on the right
nodes, which chance would seldom draw.

## Can it fail?

We took one safeguard at a time out of the server (at 29bfdac; the third row at 3a839fe).

| taken out | schedules | failed | |
| --- | --- | --- | --- |
| the fence, for a disk that is not empty | 8 `fence/rollback` | 8 | `needs-sound-majority`, `same-receipt`, `never-dropped` and more |
| the barrier before a read | 8 random | 8 | five by `versions-only-increase`; three did not get past set-up |
| waiting for payloads before a node is sound | 8 `fence/wipe` and `grow` | none for that reason | |
| the same, once `relay` and narrow links were added | 2 `relay`, 2 `grow` | both `relay` | `content-kept` |

The miss was our wrong guess: that a light load would do. On loopback a node copies a light load's payloads so
fast that it makes no difference whether it waits for them. So we added links on which that takes seconds, and
`relay`. Its first run among other schedules then found the same fault in the real server.

## Failures found

A seed names a schedule only at the commit given.

| seed, commit | what was seen | cause | fix, and its test |
| --- | --- | --- | --- |
| 339530204, 3a839fe | **1,670 uploads with receipts were on no node**, after three wipes in turn | A node asks whether it has the payloads needed up to its readmission. A snapshot's payloads counted as needed only from the snapshot's index, which is later. So a node that caught up by snapshot was sound with none | c9fa2bf; `TestASnapshotsPayloadsAreNeededByEarlierEntries` |
| 459411392 and 459411424, 592fb20 | gaps of 3.2 and 4.4 s after the leader was cut off, at a load average near 180 | The machine was slow, and the Go client made it worse: after `no_quorum` it began again with 2 uploads in flight, so the 45 that were waiting took five commits instead of one | de6cefd; `TestAFailoverKeepsTheWindow` |
| 1056, a server with a safeguard out | the clients ran out of 20,000 file descriptors | In an outage each waiting read opened a connection: 1,700 for one schedule | 3a839fe bounds them, and the same scenario then peaked at 570. It has no test of its own |

Three more were faults of the lab:

| seed | what was seen | cause | fix |
| --- | --- | --- | --- |
| 474495498 | a node stopped by itself | It had been given a failed sync, but ended just after the fault did | 7c7fd27: an exit is expected exactly if a sync of that process failed |
| 782295688 | `too_old` too early | The checker's rule was wrong ([checker.md](checker.md)) | 9ae3636; `TestTooOldForWhatNeverCounted` |
| 459411248 | a cut-off node answered | It was not cut off from nodes added afterwards | aacdb8e; `TestIsolationCoversNodesThatAreAddedLater` |

In the first four runs, of 152 schedules with 8 to 12 at once, about 30 failed on waits alone (`gap`, and in some
`cut-off-does-not-hang`), with gaps of up to 31 s. We traced six. In one, every cluster stalled at the same
moment on the shared disk. In the others the clients themselves were starved of CPU, and sent late or not at all. We changed
no limit and no load for these. Torture now says how long it was held up, and still fails.

One cost is known and left: if a node's refusal ends a stream while the Go client is already asking other nodes,
it starts asking again, which costs a handshake and a lookup.

## Runs in a row

`TMPDIR=/dev/shm/t logitx torture --runs 200 --seed SEED --parallel N`, with the limit of 3 s on gaps:

| commit | seeds | at once | passed | took | receipts | versions recomputed | longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 592fb20 | 459411232 to 459411431 | 8 | 197 (see above) | 9 min 58 s | | | 4.4 s |
| aacdb8e | 60264635 to 60264834 | 6 | 200 | 11 min 41 s | 1,618,948 | 1,000,886 | 1.9 s |
| 89e5774 | 956570238 to 956570437 | 8 | 200 | 8 min 44 s | 1,618,956 | 1,006,260 | 1.9 s |

On 0a193a9, with real disks: seeds 641873000 to 641873203 were dealt out to twelve quiet 8-core VMs, two at once on each, and all 204 passed.
So did 80 with zones, 16 from each of 1369253560, 1288994235, 1120591536, 1172328266 and 1770170116. `failover.toml` had no violation or miss on two seeds, and a longest gap of 1.36 s.
An earlier try on six of those VMs is not counted: a script that was setting up a benchmark there deleted the lab's files from under it.

After lanes and the state's new layout, on one 32-core machine with `TMPDIR=/dev/shm`, every schedule that was run passed:

| commit | without zones | with zones |
| --- | --- | --- |
| 1c7eb2a | 200 | 60 |
| dc661df | 200, from 269327865 | 80, from 1297514884 |
| 4db530c | 200, from 911004079 | 60, from 1869102371 |
| **5b4e251** | 200, from 343446120 | 60, from 1114135825 |

On both of the last two, `failover.toml` had no violation or miss, and a longest gap of 1.38 s; nor had `storm.toml`. Torture's load is too light to have shown that a restart held back space.

## With read errors, hung disks, clean reboots and the claims of status

These ran on 8-core VMs that did nothing else, three or four schedules at once, with `TMPDIR=/dev/shm` and new seeds for each commit.

| commit | without zones | with zones | failures |
| --- | --- | --- | --- |
| 452222a | 210, from 820000 | 60, from 1000820000 | none |
| 08b739e | 180, from 830300 | 60, from 1000830000 | none |
| 2b96168, with scored models, throttles and starved processors | 200, from 940000 | 60, from 1000940000 | 940041 and 940108 |
| fa775fa, stopped after about 110 schedules | | | 950368 |
| **09b9cfd**, with scored models | 200, from 960000 | 60, from 1000960000 | none |

At 09b9cfd torture inflicted 76 failures that `status` had said could be survived, and 162 schedules passed through a snapshot.

**Seeds 940108 and 950368 found a log that was never trimmed.** Their scenario needs a snapshot and met none. Our first guess was that it did not wait long enough.
In fact the log was trimmed only if a checkpoint reached all the way to the part that is kept. With a short log, slow syncs and scores in the load,
more than that was appended during every checkpoint. The log is now trimmed as far as the checkpoint allows, and each seed then passed four times of four, with snapshots.

**Seed 940041 was not fixed then.** A throttled leader that the majority needed stalled receipts for 8.1 s. Throttles and starved processors left torture together with the
[design for slow nodes](slow-nodes.md#why-it-was-taken-out), so the last row of the table does not include them. That was a mistake, since the seed fails without
that design too. They have been put back, and the seed [now passes](slow-nodes.md#what-was-measured).

Seven other schedules had broken the limit on gaps on a 32-core machine at a load average of 160 to 300 (seeds 8001, 8010, 8013, 8015, 8035, 8039 and 910656319).
At 09b9cfd on quiet VMs each passed four times of four. That supports the guess that the machine was to blame, but does not prove it, since the code had changed too.
Seed 8015 came close, with gaps of 1.9 to 2.8 s.

## After the table of health, packed payloads and deferred copies

Both batches had new seeds, a quarter of them with zones, and ran four at a time on 8-core VMs that ran nothing else. Narrow links, starved processors, lost large packets and overrides were among their faults.

| commit | schedules | of those, with an override | passed | broke a rule of safety | the seeds that failed |
| --- | --- | --- | --- | --- | --- |
| 029834c, before deferred copies | 280 | 84 | 278 | 0 | 220106007, 220106606 |
| a57f3db | 260 | 65 | 257 | 0 | 330108601, 330109013, 330109104 |

The second batch had 2,125 faults and 2.8 million receipts, and inflicted 91 claims of `status`. Each failure was a gap of over 3 s, or labels that took over 20 s where `status` had promised that the cluster would go on.
[slow-nodes.md](slow-nodes.md#what-is-left) has them. Seed 940041 passed twelve times in twelve at 61bb1bd, with gaps of 1.2 to 2.5 s.

## At level 1

210 new seeds, from 192863004 and one other start, broke no rule of safety. Seed 192863015 failed to recover: all reads failed on every node for 7 s, with a scrub that gives up after 2 s, so every state had a bad file and none could repair another.
It fails in the same way at 14aac4f5, three times of three.

## At level 2

These new seeds ran two or three at a time on five cores of a busy machine, with `TMPDIR=/dev/shm`.

| commit | seeds | with | passed | faults | disasters | receipts | longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e5761b12 | 60 from 870400000 | the limit of 3 s | 60 | 519 | 22 | 651,508 | 1.5 s |
| e5761b12 | 24 from 11870400000 | that limit, zones and changes | 24 | 188 | 5 | 245,939 | 1.3 s |
| e5761b12 | 40 from 20870400000 | `--max-gap 0`, changes and growth | 40 | 351 | 14 | 426,399 | 1.3 s |
| 0fc7bdd5 | 45 from 20870500000 | the same | 45 | 337 | 12 | 503,013 | 2.8 s, in seed 20870500011 |

**Seed 11000000001 fails under the race detector if it is short of cores.** Alone on five cores it passed, and kept 4.4 of them busy for 100 s.
Two at once on those cores both failed, with 821 and 1,424 uploads unanswered, and the clients' own process stood still for up to 7.5 s. Neither broke a rule of safety.
We had suspected the reads of withheld lists, but they hardly show in a profile of the clients, of which three fifths is the detector's own code. It was not run without them. `make test` plays it with no other schedule, on ten cores.

## Seeds that have failed

The seeds 6100170, 220106007, 220106606, 330108601, 330109013 and 330109104 have failed by a gap or by late labels, as have 940041, 7400110, 550100003 and 550100018. The pages on [narrow links](bugs/STALL-10-narrow-link-that-receipts-need.md), [labels](bugs/STALL-3-reads-on-a-narrow-link.md) and [starved nodes](bugs/STALL-11-starved-majority.md) say which still do.
Seed 192863015 fails because it leaves [every node with a bad file](../docs/design/overview.md#damage) in its state.
