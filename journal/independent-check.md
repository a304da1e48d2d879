# The independent check

[crosscheck/](../crosscheck) is a second client, recorder, fault driver and judge, written from the promises and `docs/`
without reading the code. **On commit 4db530c it recorded 86.3 million operations under 323 faults. No answer was wrong, no receipt
was lost, and receipts never stopped for more than 1.43 s while a majority stood. One run of ten failed: a cut-off node took more than the 5 s that P4 allows
to refuse 80 uploads.** That is [open](#the-run-that-failed). The full disk that [failed a run on dc661df](#before-that-dc661df) did not recur.

## The runs on 4db530c

Each frame of a request is an operation. Every run was made once. The rate is of new receipts, in the median second.
Each VM has 8 cores; the speed of their processors and network varies.

| | nodes | where | receipts a second | operations | receipts | faults | longest gap | slowest refusal | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 | one VM | 1,379 of 1.8 kB | 2,297,772 | 334,103 | 60 | 1.06 s | 1.99 s | passed |
| 2 | 5 | one VM | 749 of 1.8 kB | 1,930,405 | 223,880 | 62 | 0.98 s | 2.57 s | passed |
| 3 | 6 in 3 zones | one VM | 872 of 1.8 kB | 2,180,342 | 260,741 | 60 | 0.98 s | 2.56 s | passed |
| 4 | 10 in 5 zones | one VM | 734 of 1.8 kB | 2,497,140 | 274,415 | 62 | 1.19 s | 2.58 s | passed |
| 5 | 3 | one VM | 17,562 of 7 kB | 12,522,389 | 2,033,373 | 27 | 1.43 s | 2.12 s | passed |
| 6 | 6 in 3 zones | one VM | 16,716 of 7 kB | 12,793,535 | 1,957,251 | 16 | 1.22 s | 1.88 s | passed |
| 7 | 3 | a VM each, faults too far apart | 18,629 of 7 kB | 15,499,855 | 2,523,628 | 9 | 0.92 s | 4.80 s | passed |
| 8 | 6 in 3 zones | the same | 20,629 of 7 kB | 15,973,987 | 2,956,326 | 9 | 0.77 s | 2.03 s | passed |
| 9 | 3 | a VM each | 15,569 of 7 kB | 9,982,263 | 1,361,685 | 9 | 1.02 s | **none in 8.02 s** | **failed** |
| 10 | 6 in 3 zones | a VM each | 20,144 of 7 kB | 10,634,950 | 1,814,514 | 9 | 0.99 s | 2.03 s | passed |

```sh
crosscheck local -rate 2000 -seed 701
crosscheck local -rate 1200 -seed 702 -nodes 5
crosscheck local -rate 1200 -seed 703 -nodes 6 -zones 3
crosscheck local -rate 1000 -seed 706 -nodes 10 -zones 5 -window 60s
HEAVY="-rate 30000 -classes 14 -items 500 -shards 1000"
crosscheck local $HEAVY -seed 704 -generation 2s -window 6s \
  -faults kill,wipe,relay,trap-reboot,long-pause,rot-payloads,old-payloads,lose-state,blackout,slow-commits,cut,flap
crosscheck local $HEAVY -seed 705 -nodes 6 -zones 3 \
  -faults storm,relay,trap-wipe,remove-add,rollback-reboot,pause,mute,old-state,blackout,kill
crosscheck drive $HEAVY -window 6s -seed 820    # 821 with zones; each from a VM of its own; then `judge`, with the faults' times
```

Runs 1 to 4 play all 35 scenes of `cluster/faults.go`; a scene of several steps counts as several faults. They strike the largest
minority of nodes or zones, mostly with the leader in it: kills, reboots, pauses, cuts (both ways, one way, one link, new connections only),
empty and old disks with and without the witness, single folders lost, old or with flipped bits, replacing, removing and adding nodes, slow
commits, a blackout, and a random storm. Three are the *trap*: C is cut off, A and B issue receipts, and A returns with an empty or old disk while B is frozen.

In runs 7 to 10 each node has an 8 GB disk, a power loss drops unsynced writes, and `status --wait` follows each recovery. They had, in order:
a power loss of A; of all; B split off, and during that a power loss of all; a power loss of C with an empty disk; a pause of B; the trap.
Runs 9 and 10 repeat those of dc661df, with the same load and seeds. The schedule was rebuilt from the recorded times, and every fault began within 2.2 s of its earlier time.
Runs 7 and 8 were a first attempt at that, in which our mistake spread the faults over 154 s in place of 97. That is gentler, so they do not count as the repeat.

## The run that failed

In the trap of run 9, A had no majority: B was back with an empty disk, and C was frozen. Of the run's 164,662 requests to a cut-off node, 80 were late.
The ones that the judge lists were uploads to A, sent 1 to 2 s after B's return: some got `no_quorum` after 5.11 s, and some had no answer when the client gave up at 8 s.

- Most were refused quickly: the median in each second of that fault was at most 0.5 s for uploads.
- About 7,400 more uploads to A, sent from 4 s before the thaw to 1.6 s after it, also had no answer in 8 s. They overlap the thaw, and the judge does not count them.
  Nor does it count uploads sent about 2 s before A was split off, which waited up to 6.06 s for their refusal.
- Run 7, whose nodes were on the same VMs, came close at 4.80 s. With zones it was 2.03 s, and on dc661df this run had 2.66 s.
- **The cause is not known.** The times are the client's, so they include the VMs' network and the client's own queues, under 30,000 uploads offered a second.
  Nothing shows whether the node, the network or the client was slow, or whether 4db530c has a part in it. The run counts as failed, and was not repeated.

### The disk

A's disk use in run 9, in GB. A was started again at 19, 28 and 43 s, and on dc661df at 19, 26 and 42 s.

| second | 12 | 21 | 27 | 33 | 38 | 43 | 48 | 52 | 60 | 75 | 99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4db530c | 1.9 | 2.4 | 2.1 | 3.0 | 3.6 | 3.6 | 3.5 | 3.7 | 2.9 | 2.8 | 3.0 |
| dc661df, within 2 s | 2.6 | | 4.6 | | | 6.5 | full | | | | |

No node's disk held more than 4.0 GB. This run reached 15,569 receipts a second, where the earlier one had 19,009; run 7 had 18,629, and A's peak there was 4.3 GB.

## Each promise

The judge replays every shard by the written rule, from the receipts. At the end of a run every upload ever sent is looked up, every
version is fetched, and every node exports every live upload. Counts are over the ten runs on 4db530c and their 323 faults; a *probe* is a scripted edge case, run once after each.

| promise | how it was checked | checks | result |
| --- | --- | --- | --- |
| **P1** A receipt survives, and counts once | each is in the replayed version that it names, and no two share one | 13,739,916 | held |
| A retry gets the same receipt anywhere, even when stale or replaced | id, version and digest of every answer, in both encodings; lookups; a revision's receipts | 30,879,147 | held |
| A receipt is never denied; an unanswered upload that counted gets it | every other answer about an upload that has one | 1,060,107 | held |
| What is kept is what was sent | content from every node, singly and in exports, some read after the window has passed | 2,150,566 | held |
| No node says that an upload is lost | every node's status, twice a second | 12,226 | held; see finding 8 |
| Other content is refused | one value, one evidence code or the generation differs, also racing at two nodes | 53,429,464 | held |
| A cut-off or malformed upload is never listed | damaged frames under load; a probe of 17 kinds, and of a cut at every byte | 47,668 | held |
| A finally refused upload is never listed | against the final lookups | 21,544,070 | held, but see finding 2 |
| "Too old" only past the horizon, and then never "refused" | an exchange with a horizon of 20 s, under the faults: retries, fates and lists; three probes | 51,285 | held |
| **P2** Versions only increase, in real time, across nodes | each read, 304 and list of shards, against all that had been answered before it began | 50,647,224 | held |
| One number, one list: exactly its receipts, in order | every read, against the replay | 15,613,252 | held |
| Every version's list can be had | all were fetched | 14,161,966 | held |
| Labels follow from the list, bit for bit | exact and compact, newest and earlier, recomputed from what was sent; audit weights and JSON by a probe | 1,294,584 | held |
| Labels and content last for the window | readers aim at its last second: no `too_old` too soon (46,845), and no `unavailable` while no fault is in force | 3,949,643 | held |
| One voice a site; an older revision never follows a newer | revisions that overtake each other, in the replay | 13,739,916 | held |
| The list of shards, and an export, are of one instant | all such answers fall in one order | 169,005 | held |
| **P3** Stale and future models are refused; the bound is exact | each receipt against its version's generation; a probe | 13,739,916 | held |
| A refusal's reason is true, and the first that applies | against what the generation and the site can have been | 20,483,963 | held |
| The generation never falls | reads at every node, and versions | 14,329,426 | held |
| It never outruns its period | every pair of generations | 237,491 | held |
| A receipt stays until replaced, expired or withdrawn, and never returns | the rule explains every version, with no expiry early or late | 14,161,966 | held |
| The site is told which, and in which version | fates against the replay | 196,245 | held |
| **P4** One site is enough; a half-sent upload delays nobody | two probes | 20 | held |
| Every shard gives receipts again within 3 s | gaps in each of 12 shards, which every node is sent five times a second | 319,970 | held: 1.43 s |
| After that every node of the majority serves | all requests from 3 s into a fault; `overloaded` counts as an answer | 4,404,310 | held |
| A cut-off node refuses within 5 s | its uploads and newest reads | 1,033,714 | **broken 80 times, in run 9.** In the others 4.80 s |
| It gives no new receipt or newest version; nor do A and C in the trap | the same | 180,233 | held |
| A cluster that waits says why | in the trap, their status is "not serving", with a summary | 153 | held |
| Once all are back, it resumes by itself | no operator acted; our own limit is 30 s | every such fault | held: 1.41 s |
| **API** A model keeps its revision, and a new one is raised above all before it | `POST X/models` under faults, against the written rules; forgetting by a probe | 44,828 | held |
| Answers name the nodes' addresses | against the credentials | 212,288 | held |
| Three exports at a time; two slow ones stay whole, and the third is cut | a probe | 10 | held |
| Every node names the same assignments and placement | a probe | 10 | held |
| A revoked or replaced token works nowhere | tried at every node at once, under faults; on an open request by a probe | 6,186 | held |
| A valid token is never turned away; roles | every answer; a probe of 12 routes with 6 callers | 72,972,416 | held |
| Refusals have the documented status and `final` | every answer | 86,312,498 | held |

**It can fail.** `go test ./crosscheck` plants 32 breaches in a real record, and each must be found under its rule's name.
`-faults planted-rollback -rate 1000 -seed 707` rolls back and reboots all nodes, which [the fence cannot see](../docs/fence.md): on 4db530c that broke 21 rules.

## Before that: dc661df

Ten runs had 63.6 million operations and 335 faults, with no wrong answer and no lost receipt. Run 9 failed.

| | nodes | where | receipts a second | operations | receipts | faults | longest gap | slowest refusal | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 | a 32-core machine | 1,367 of 1.8 kB | 2,265,006 | 324,762 | 60 | 1.62 s | 1.98 s | passed |
| 2 | 5 | the same, at once | 745 | 1,915,842 | 224,022 | 62 | 1.43 s | 2.50 s | passed |
| 3 | 6 in 3 zones | the same, at once | 900 | 2,157,769 | 268,788 | 60 | 1.07 s | 2.49 s | passed |
| 4 | 10 in 5 zones | the same | 681 | 2,351,932 | 273,098 | 62 | 1.06 s | 2.56 s | passed |
| 5 | 3 | the same | 16,480 of 7 kB | 13,520,352 | 2,175,066 | 27 | 0.85 s | 3.41 s | passed |
| 6 | 6 in 3 zones | the same | 17,140 of 7 kB | 14,116,247 | 2,256,491 | 16 | 1.65 s | 2.38 s | passed |
| 7 | 3 | three 8-core VMs | 3,632 of 7 kB | 3,267,859 | 533,444 | 15 | 1.02 s | 1.67 s | passed |
| 8 | 6 in 3 zones | six more, at once | 3,475 of 7 kB | 3,555,996 | 543,672 | 15 | 1.44 s | 2.29 s | passed |
| 9 | 3 | the three VMs | 19,009 of 7 kB | 9,719,819 | 1,520,137 | 9 | **7.07 s** | 2.66 s | **failed** |
| 10 | 6 in 3 zones | the six, at once | 20,436 of 7 kB | 10,711,839 | 1,776,919 | 9 | 1.01 s | 2.17 s | passed |

Runs 1 to 6, 9 and 10 had the commands above. Runs 7 and 8 had `drive -rate 5000 -classes 14 -items 500 -shards 256 -window 10s`, with seeds 808 and 809.
Runs 7 and 8 had power losses (of a node or zone, with and
without the witness, and of all), a split, one-way cuts each way, a pause, old and empty disks, the trap, wall clocks put three hours forward and back,
a disk of 20 operations a second, and links with 100 ms of delay and 2% loss (for which only safety and resuming were asked).

In run 9, node A was started again at 19, 26 and 42 s. Its 8 GB disk held 2.6 GB at 13 s, 4.6 at 26 s and 6.5 at 41 s, and reached its reserve
at 47 s. A second later C lost power. That left one node that could store, and no shard gave a receipt until C was back. A had space again 13 s after it ran out.

- **A restart strands disk space.** A separate measurement under the same load killed and restarted one node, once. It went from 3.9 to 6.3 GB in 12 s,
  and stayed at 6.4 for the 20 s that were watched. Its neighbour stayed at 3.9 to 4.1. After run 9, with no load, A had gone back to 0.7 GB.
- **The disk was not too small by the docs.** They ask for twice the live uploads, which were 0.12 GB. They do not mention the window, or restarts.
- **Nobody was told plainly.** Uploads waited for up to 7 s or got `overloaded`, never `disk_full`. `status` named the full disk, but said "Serving" during the gap,
  and "can survive the loss of any 1" after it, while A still stored nothing.

One may read a full disk as a second fault, which P4 does not cover. But the system filled it, after faults that it does cover, so the run counts as failed.
That disk held less than a minute of these uploads. Whether a larger one would go on filling under more restarts was not tried.

[4db530c fixed the stranding](reclaiming-space.md#what-went-wrong). The docs have since counted the window in a disk's size, and after 4db530c [`status` and the refusals were put right](full-disks.md).

## What earlier passes found

| | | |
| --- | --- | --- |
| 1 | A frame whose first byte was damaged on the way got the final `unknown_format`, so a client would have dropped a good upload | fixed |
| 2 | An upload refused as `withdrawn` is accepted once the withdrawal is undone, and `no_version` is "final" only until the next upload | stated in api.md; the judge allows the first only after an undoing |
| 3 | The docs lacked the placement route, the order of a list, and zones in the first promise | fixed |
| 4 | **A node that caught up fetched only live payloads.** Two minority faults in a row lost the labels of earlier versions within their window, while `status` said healthy | fixed in 75ff085 |
| 5 | A leader that was paused again and again for half a second kept the lead: 3.93 s with no receipt, under overload | fixed in 9f839e9 |
| 6 | A read in the millisecond in which a node became sound got "context canceled" | fixed in 9f839e9 |
| 7 | With zones on saturated 2-core VMs, the first receipt after the trap came 9 to 13 s after the thaw | [worked on](waking-up.md). It took 0.85 s in run 10, but those VMs had processor time to spare |
| 8 | A node that was catching up told the operator that up to 82,057 uploads were "on no node at all". None was lost; they had rightly been freed | fixed in f7dac7f |
| 9 | **Restarts stranded disk space**, until a disk filled and receipts stopped for 7.07 s | fixed in 4db530c |

On 0a193a9, seven runs with 14.4 million operations and 299 faults broke no rule. Between that and dc661df, all on one machine:

| server | nodes | seed | rate offered | operations | faults | |
| --- | --- | --- | --- | --- | --- | --- |
| 1c7eb2a | 3 | 1 | 300 | 94,107 | 8 | passed |
| 1c7eb2a | 6 in 3 zones | 2 | 300 | 1,043,545 | 60 | failed: finding 8 |
| 725f358 | 3 | 3 | 24,000 | 9,009,884 | 16 | failed: finding 8 |
| 725f358 | 6 in 3 zones | 4 | 30,000 | 2,722,029 | 6 | passed |
| 725f358 | 6 in 3 zones | 5 | 30,000 | 11,218,746 | 28 | failed: finding 8 |
| 725f358 | 5 | 6 | 2,000 | 2,653,821 | 62 | failed: finding 8 |
| f7dac7f | 6 in 3 zones | 2 | 300 | 1,009,414 | 60 | passed |
| f7dac7f | 3 | 3 | 24,000 | 9,817,741 | 16 | passed |

## Where the check itself was wrong

- **One run on separate VMs failed, at c8dfd2b.** Its faults were timed blindly. Because of finding 7, it wiped one zone while another was still
  recovering from an old disk. That loses two of three zones' disks, which no promise covers: about 6,000 payloads were on no node, reads of
  them were refused, and receipts stopped for 12 and 9 s. No answer was wrong. On five nodes it cut two off while a third was not yet sound, and
  measured 3.48 s. Schedules have since waited for `status --wait` after a recovery. That change was reviewed.
- A probe expected a site's last receipt in a shard to be forgotten at the horizon, which the docs do not require. And ten short pauses were
  declared as one fault, so a fresh failover looked late. Both corrections are in [changed-tests.md](changed-tests.md).

## Not checked

- On 4db530c, runs 7 and 8 of dc661df were not repeated: so no moved clocks, slow disk, lossy links, one-way cuts or old disks on separate machines.
  Nor was a disk filled, so what uploads and `status` say then was not seen again.
- Audit weights and assignments under faults; whether weights are scored rightly; manifests. An address that changes: every new machine took an old one's.
- Failing disks, and full ones except by the accident above; a cut between clients and nodes. On one machine a kill keeps the page cache, so only the runs on separate VMs test syncs.
- Five nodes, five zones and changes of the membership on separate machines; VMs that are short of processor time. On separate VMs the victims were taken in turn, not by who led.
- Backups, restores and overrides. A restore was tried by hand before 0a193a9, and behaved as documented.
- Whether the reason that a waiting cluster gives is the right one.
- Where payloads lie on disk: the heavy runs are fast enough to engage the placing by expiry, but nothing outside shows that they did.
- The Python and Go clients, and the full size: these runs have 96 sites and at most 1,000 shards, for minutes.
