# The independent check

[crosscheck/](../crosscheck) is a second client, recorder, fault driver and judge, written from the promises and `docs/`
without reading the code. **On commit 0a193a9 it recorded 14.4 million operations under 299 faults, and found no promise broken.**
Earlier passes found four defects and two lapses in the docs, which are fixed, and one slow recovery, which is not.

## The runs on 0a193a9

Each frame of a request is an operation. All seven runs were made once.

| nodes | where | uploads offered | operations | receipts | faults | longest gap | slowest refusal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | an 8-core VM | 2,000/s | 2,205,845 | 338,721 | 59 | 1.06 s | 2.06 s |
| 5 | the same, at once | 1,200/s | 1,559,029 | 241,455 | 61 | 1.29 s | 2.58 s |
| 6 in 3 zones | the same, at once | 1,200/s | 1,591,003 | 243,513 | 59 | 1.08 s | 2.53 s |
| 10 in 5 zones | a 32-core machine | 1,000/s | 1,985,322 | 247,477 | 61 | 1.39 s | 2.55 s |
| 3, with 7 kB uploads | the same | 15,000/s | 3,383,114 | 522,127 | 29 | 1.38 s | 1.08 s |
| 5 | five 2-core VMs | 1,500/s | 1,814,060 | 315,320 | 15 | 1.12 s | 2.28 s |
| 6 in 3 zones | three of those, at once; a VM is a zone | 1,500/s | 1,863,700 | 318,144 | 15 | 0.91 s | 2.12 s |

```sh
crosscheck local -rate 2000 -seed 1799063913
crosscheck local -rate 1200 -seed 501 -nodes 5
crosscheck local -rate 1200 -seed 602 -nodes 6 -zones 3
crosscheck local -rate 1000 -seed 32 -nodes 10 -zones 5 -window 60s
crosscheck local -rate 15000 -seed 31 -classes 14 -items 500 -faults long-pause,flap,flap,wipe,trap-reboot,rot-state,rot-ledger,kill
crosscheck drive -rate 1500 -duration 250s      # for each of the last two, from a sixth VM; then `judge` with the faults' times
```

The first four play all 34 scenes of `cluster/faults.go`; a scene of several steps counts as several faults. They strike the largest
minority of nodes or zones, mostly with the leader in it: kills, reboots, pauses, cuts (both ways, one way, one link, new connections only),
empty and old disks with and without the witness, single folders lost, old or with flipped bits, replacing, removing and adding nodes, a
blackout, and a random storm. Three are the *trap*: C is cut off, A and B issue receipts, and A returns with an empty or old disk while B is frozen.

The separate VMs had real power losses that drop unsynced writes (of a minority, of a whole zone, and of all), a split, one-way cuts each way,
pauses, old and empty disks, the trap, and wall clocks put three hours forward and back. Three of them were at their limit of processor time.

## Each promise

The judge replays every shard by the written rule, from the receipts. At the end of a run every upload ever sent is looked up, and every
version fetched. Counts are over all seven runs; a *probe* is a scripted edge case, run once after each.

| promise | how it was checked | checks | result |
| --- | --- | --- | --- |
| **P1** A receipt survives, and counts once | each is in the replayed version that it names, and no two share one | 2,226,757 | held |
| A retry gets the same receipt anywhere, even when stale or replaced | id, version and digest of every answer, in both encodings | 4,958,073 | held |
| A receipt is never denied; an unanswered upload that counted gets it | every other answer about an upload that has one | 141,802 | held |
| What is kept is what was sent | content fetched from every node | 56,579 | held |
| Other content is refused | one value, one evidence code or the generation differs, also racing at two nodes | 8,202,173 | held |
| A cut-off or malformed upload is never listed | damaged frames under load; a probe of 17 kinds, and of a cut at every byte | 45,071 | held |
| A finally refused upload is never listed | against the final lookups | 3,067,063 | held, but see finding 2 |
| Past the horizon, "too old", never "refused" | three probes | 21 | held |
| **P2** Versions only increase, in real time, across nodes | each read, 304 and list of shards, against all that had been answered before it began | 13,027,546 | held |
| One number, one list: exactly its receipts | every read, against the replay | 3,020,912 | held |
| Every version's list can be had | all were fetched | 2,306,848 | held |
| Labels follow from the list, bit for bit | exact and compact, newest and earlier, recomputed from what was sent; audit weights and JSON by a probe | 611,074 | held |
| Labels and content last for the window | no `too_old` too soon (22,140), and no `unavailable` while no fault is in force | 1,040,968 | held |
| One voice a site; an older revision never follows a newer | revisions that overtake each other, in the replay | 2,226,757 | held |
| The list of shards, and an export, are of one instant | all such answers fall in one order | 95,629 | held |
| **P3** Stale and future models are refused; the bound is exact | each receipt against its version's generation; a probe | 2,226,757 | held |
| A refusal's reason is true, and the first that applies | against what the generation and the site can have been | 2,925,261 | held |
| The generation never falls | reads at every node, and versions | 2,401,412 | held |
| It never outruns its period | every pair of generations | 119,647 | held |
| A receipt stays until replaced, expired or withdrawn, and never returns | the rule explains every version, with no expiry early or late | 2,306,848 | held |
| The site is told which, and in which version | fates against the replay | 130,661 | held |
| **P4** One site is enough; a half-sent upload delays nobody | two probes | 14 | held |
| Every shard gives receipts again within 3 s | gaps in each of 12 shards, which every node is sent five times a second | 323,658 | held: 1.39 s |
| After that every node of the majority serves | all requests from 3 s into a fault | 941,269 | held |
| A cut-off node refuses within 5 s | its uploads and newest reads | 196,823 | held: 2.58 s |
| It gives no new receipt or newest version; nor do A and C in the trap | the same | 165,324 | held |
| Once all are back, it resumes by itself | no operator acted; our own limit is 30 s | every such fault | held: 8.7 s, see finding 7 |
| **Credentials** A revoked or replaced token works nowhere | tried at every node at once, under faults; on an open request by a probe | 5,638 | held |
| A valid token is never turned away; roles | every answer; a probe of 12 routes with 6 callers | 11,813,178 | held |
| Refusals have the documented status and `final` | every answer | 14,401,996 | held |

**It can fail.** `go test ./crosscheck` plants 19 kinds of breach in a real record, and each must be found under its own name.
`-faults planted-rollback` rolls back and reboots all nodes, which [the fence cannot see](../docs/fence.md): on 0a193a9 that broke 17 rules.

## What earlier passes found

| | | |
| --- | --- | --- |
| 1 | A frame whose first byte was damaged on the way got the final `unknown_format`, so a client would have dropped a good upload | fixed |
| 2 | An upload refused as `withdrawn` is accepted once the withdrawal is undone, and `no_version` is "final" only until the next upload | stated in api.md; the judge allows the first only after an undoing |
| 3 | The docs lacked the placement route, the order of a list, and zones in the first promise | fixed |
| 4 | **A node that caught up fetched only live payloads.** Two minority faults in a row lost the labels of earlier versions within their window, while `status` said healthy. First seen as four failed reads among 1.4 million operations; `-faults relay -window 60s` then showed it at will | fixed in 75ff085 |
| 5 | A leader that was paused again and again for half a second kept the lead: 3.93 s with no receipt, under overload | fixed in 9f839e9; the same run now has 1.38 s |
| 6 | A read in the millisecond in which a node became sound got "context canceled" | fixed in 9f839e9 |
| 7 | With zones on the saturated VMs, the first receipt after the trap came 11.0, 13.3 and, on 0a193a9, 8.7 s after the thaw. Without zones it took about 2 s. A guess, not tested: the thawed node works through queued requests before it reaches its peers | **open**; no promise sets a limit here |

## Where the check itself was wrong

- **One run on separate VMs failed, at c8dfd2b.** Its faults were timed blindly. Because of finding 7, it wiped one zone while another was still
  recovering from an old disk. That loses two of three zones' disks, which no promise covers: about 6,000 payloads were on no node, reads of
  them were refused, and receipts stopped for 12 and 9 s. No answer was wrong. On five nodes it cut two off while a third was not yet sound, and
  measured 3.48 s. The final schedule has the same faults, rates and limits, but waits for `status --wait` after a recovery, and so runs longer. That change was reviewed.
- A probe expected a site's last receipt in a shard to be forgotten at the horizon, which the docs do not require. And ten short pauses were
  declared as one fault, so a fresh failover looked late. Both corrections are in [changed-tests.md](changed-tests.md).

## Not checked

- The horizon and audit weights under faults: only probes cover them. Whether audit weights are scored rightly; assignments, placement and manifests.
- Full, slow or failing disks; slow or lossy links; a cut between clients and nodes. On one machine a kill keeps the page cache, so only the VMs test syncs.
- Overrides. Restoring a backup was tried by hand before the last fixes, twice from one file, and behaved as documented.
- That a waiting cluster *says why*: only its refusals were checked, not its words.
- The Python and Go clients, and the full size: these runs have 96 sites and 128 shards, for minutes.

Since 0a193a9 the server and the Go client are unchanged. The Python client, which this check does not use, has had one fix: it searches further for a
model after a restore ([spool-and-revisions.md](spool-and-revisions.md)).
