# The independent check

[test/crosscheck/](../test/crosscheck) is a second client, recorder, fault driver and judge, written from the promises and `docs/`
without reading the code. **On commit 5b4e251 its 19 runs recorded 97.4 million operations and 13.6 million receipts under 422 faults, and broke no rule.**
Receipts never stopped for more than 1.35 s while a majority stood. A cut-off node took at most 2.55 s to refuse the requests that were sent with over 5 s of the cut left;
those already under way were only checked against 5 s. The 19 runs had too wide an allowance for hanging up, so [some were made again](#again-with-a-stricter-rule-on-hanging-up) without it.
Each of the three commits fully checked before it [failed](#the-checks-that-failed), as did a trial on a fourth, and [some things are not checked](#not-checked).

All that was before lost uploads, clean reboots, quotas and the vote. [A second check](#the-second-check) covers those, and found three more defects.
[A third](#the-third-check) covers slow nodes and packed payloads, and found three breaches of time limits, of which two are open.

## The runs on 5b4e251

Each frame of a request is an operation. The rate is of new receipts, in the median second. The slowest refusal is among requests sent with over 5 s of a cut left. The machine has 32 cores. Each VM has 8, and a disk of 8 GB; the speed of their
processors and network varies. Every run was made once, but for run 9: it had failed on and off, so we decided beforehand to make it three times and count all three.

| | nodes | where | faults | receipts a second | operations | receipts | how many faults | longest gap | slowest refusal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 | one machine | every scene | 1,417 of 1.8 kB | 2,284,670 | 336,951 | 60 | 1.10 s | 1.98 s |
| 2 | 5 | one machine | every scene | 735 of 1.8 kB | 1,919,823 | 220,085 | 62 | 1.30 s | 2.48 s |
| 3 | 6 in 3 zones | one machine | every scene | 893 of 1.8 kB | 2,163,296 | 266,099 | 60 | 1.01 s | 2.55 s |
| 4 | 10 in 5 zones | one machine | every scene | 709 of 1.8 kB | 2,399,716 | 270,794 | 62 | 1.12 s | 2.55 s |
| 5 | 3 | one machine | heavy | 20,530 of 7 kB | 13,803,426 | 2,344,736 | 27 | 1.35 s | 2.01 s |
| 6 | 6 in 3 zones | one machine | heavy | 18,610 of 7 kB | 13,146,375 | 2,007,675 | 16 | 0.85 s | 1.95 s |
| 7 | 3 | a VM each | clocks, disks, links | 3,667 of 7 kB | 3,249,745 | 541,986 | 15 | 0.94 s | 1.64 s |
| 8 | 6 in 3 zones | a VM each | clocks, disks, links | 3,452 of 7 kB | 3,571,913 | 554,536 | 15 | 0.86 s | 2.20 s |
| 9a | 3 | a VM each | heavy | 12,822 of 7 kB | 10,168,784 | 1,259,658 | 9 | 1.08 s | 1.70 s |
| 9b | 3 | a VM each | heavy | 14,643 of 7 kB | 9,863,095 | 1,232,770 | 9 | 1.30 s | 1.66 s |
| 9c | 3 | a VM each | heavy | 19,030 of 7 kB | 10,396,384 | 1,641,894 | 9 | 1.01 s | 1.59 s |
| 10 | 6 in 3 zones | a VM each | heavy | 20,025 of 7 kB | 10,629,571 | 1,758,123 | 9 | 0.81 s | 2.26 s |
| 11 | 3 | one machine | backups | 1,060 of 1.8 kB | 2,178,460 | 114,083 | 19 | 0.92 s | 2.02 s |
| 12 | 6 in 3 zones | one machine | backups | 1,077 of 1.8 kB | 2,376,820 | 118,215 | 19 | 0.78 s | 2.52 s |
| 13 | 3 | one machine | full disks | 1,099 of 1.8 kB | 1,099,990 | 125,054 | 9 | 0.31 s | no cut |
| 14 | 6 in 3 zones | one machine | full disks | 1,090 of 1.8 kB | 1,392,631 | 148,511 | 9 | 0.22 s | no cut |
| 15 | 3 | one machine | backups, a full disk | 2,421 of 7 kB | 3,435,322 | 279,310 | 1 | 0.54 s | no cut |
| 16 | 3 | a VM each | full disks | 3,623 of 7 kB | 1,568,186 | 187,296 | 6 | 0.23 s | no cut |
| 17 | 6 in 3 zones | a VM each | full disks | 3,631 of 7 kB | 1,706,468 | 195,395 | 6 | 0.22 s | no cut |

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

# 7 to 10, 16 and 17: each from a VM of its own, and then `judge`, with the faults' times. With zones the seed is one higher
crosscheck drive -rate 5000 -classes 14 -items 500 -shards 256 -window 10s -seed 808     # 830 for full disks
crosscheck drive $HEAVY -window 6s -seed 820

# 11 to 15. For zones add -nodes 6 -zones 3, and one to the seed
crosscheck local -rate 1500 -seed 711 -restores 4 \
  -faults kill,wipe,cut,pause,trap-wipe,storm,rot-payloads,remove-add,replace,relay,mute,long-pause,blackout,rollback
crosscheck local -rate 1500 -seed 713 -disk 8G -faults full,brim,all-full,full-by-dead,brim-by-dead,restart-full,wipe-full
crosscheck local -rate 3000 -classes 14 -items 500 -shards 256 -window 6s -seed 715 -disk 8G -restores 2 -faults long-full
```

Runs 1 to 4 play all 35 scenes of `cluster/faults.go`; a scene of several steps counts as several faults. They strike the largest
minority of nodes or zones, mostly with the leader in it: kills, reboots, pauses, cuts (both ways, one way, one link, new connections only),
empty and old disks with and without the witness, single folders lost, old or with flipped bits, replacing, removing and adding nodes, slow
commits, a blackout, and a random storm. Three are the *trap*: C is cut off, A and B issue receipts, and A returns with an empty or old disk while B is frozen.

On the VMs a power loss drops unsynced writes, and `status --wait` follows each recovery. Every fault of runs 7 to 10 began within 1.8 s of its time in the earlier runs that they repeat.

- **7 and 8:** power losses (of a node or zone, with and without the witness, and of all), a split, one-way cuts each way, a pause, old and empty disks, the trap, wall clocks
  three hours forward and back, a disk of 20 operations a second, and links with 100 ms of delay and 2% loss (for which only safety and resuming are asked).
- **9 and 10**, in 99 s: a power loss of A; of all; B split off, and during that a power loss of all; a power loss of C with an empty disk; a pause of B; the trap.
  No disk held more than 4.1 GB. Runs 9a and 9b, on the same VMs, counted fewer receipts a second than the run that failed on 4db530c (15,569); 9c, on others, counted more.
- **16 and 17:** A full; C loses power beside it; B with no byte left, and then a power loss; all full.

Runs 5 and 6 had the machine to themselves during their load, at a load average of up to 48 and 40; the others shared it, at up to 113. Run 5 timed 134,226 refusals at 20,530 receipts a second,
where its failure on e51fa92 had 80,062 at 16,846. The nodes' payloads peaked at 4.4, 4.9 and 4.8 GB in run 5, and at 3.0, 3.3, 3.0, 3.0, 5.2 and 2.9 GB in run 6.

In runs 11, 12 and 15 backups are taken all along. At the end a majority of the disks is wiped and one node goes on by an override. Then backups that were under way during faults
are restored; three nodes gain and lose zones by that in turn.

## Each promise

The judge replays every shard by the written rule, from the receipts. At the end of a run every upload ever sent is looked up, every
version is fetched, and every node exports every live upload. Counts are over the 19 runs and their 422 faults; a *probe* is a scripted edge case, run once after each.

| promise | how it was checked | checks | result |
| --- | --- | --- | --- |
| **P1** A receipt survives, and counts once | each is in the replayed version that it names, and no two share one | 13,603,171 | held |
| A retry gets the same receipt anywhere, even when stale or replaced | id, version and digest of every answer, in both encodings; lookups; a revision's receipts | 30,453,598 | held |
| A receipt is never denied; an unanswered upload that counted gets it | every other answer about an upload that has one | 1,067,877 | held |
| What is kept is what was sent | content from every node, singly and in exports, some read after the window has passed | 2,983,149 | held |
| No node says that an upload is lost | every node's status, twice a second | 18,306 | held |
| Other content is refused | one value, one evidence code or the generation differs, also racing at two nodes | 53,061,906 | held |
| A cut-off or malformed upload is never listed | damaged frames under load; a probe of 17 kinds, and of a cut at every byte | 75,243 | held |
| A finally refused upload is never listed | against the final lookups | 21,671,232 | held, but see finding 2 |
| "Too old" only past the horizon, and then never "refused" | an exchange with a horizon of 20 s, under the faults: retries, fates and lists; three probes | 83,311 | held |
| **P2** Versions only increase, in real time, across nodes | each read, 304 and list of shards, against all that had been answered before it began | 55,940,836 | held |
| One number, one list: exactly its receipts, in order | every read, against the replay | 15,998,044 | held |
| Every version's list can be had | all were fetched | 14,041,443 | held |
| Labels follow from the list, bit for bit | exact and compact, newest and earlier, recomputed from what was sent; audit weights and JSON by a probe | 1,731,296 | held |
| Labels and content last for the window | readers aim at its last second: no `too_old` too soon (80,938), and no `unavailable` while no fault is in force | 5,428,198 | held |
| One voice a site; an older revision never follows a newer | revisions that overtake each other, in the replay | 13,603,171 | held |
| The list of shards, and an export, are of one instant | all such answers fall in one order | 258,627 | held |
| **P3** Stale and future models are refused; the bound is exact | each receipt against its version's generation; a probe | 13,603,171 | held |
| A refusal's reason is true, and the first that applies | against what the generation and the site can have been | 20,603,355 | held |
| The generation never falls | reads at every node, and versions | 14,297,897 | held |
| It never outruns its period, whatever a wall clock does | every pair of generations | 292,552 | held |
| A receipt stays until replaced, expired or withdrawn, and never returns | the rule explains every version, with no expiry early or late | 14,041,443 | held |
| The site is told which, and in which version | fates against the replay | 279,862 | held |
| **P4** One site is enough; a half-sent upload delays nobody | two probes | 38 | held |
| Every shard gives receipts again within 3 s | gaps in each of 12 shards, which every node is sent five times a second | 437,523 | held: 1.35 s |
| After that every node of the majority serves, a full one too | all requests from 3 s into a fault; `overloaded` counts as an answer | 6,318,129 | held |
| A cut-off node refuses within 5 s | its uploads and newest reads, if sent with over 5 s of the cut left | 1,289,723 | held: 2.55 s |
| So it does what was under way | its uploads and newest reads, timed from the cut | 94,818 | held; the slowest was not noted |
| It gives a reason, and does not just hang up | no answer breaks off; from 5 s into the cut and 12 s after a restart, every upload gets one. Requests with a damaged frame are skipped | 3,851,561 | held, with that wide allowance: see finding 14 |
| It gives no new receipt or newest version; nor do A and C in the trap | its new uploads and newest reads | 222,237 | held |
| A cluster that waits says why | in the trap, their status is "not serving", with a summary | 193 | held |
| Once all are back, it resumes by itself | no operator acted; our own limit is 30 s | every such fault | held: 2.00 s |
| **Backups** One is whole, or says that it is not | its checksum, and as many uploads as it names; some are read only after the window | 91 | held |
| It has every receipt from before it began; so has an override of an idle cluster | each shard's last version, after 10 restores and 3 overrides | 1,447,203 | held |
| It is of one instant | against the lists of shards, the generation, and the order of uploads in real time | 6,928 | held |
| No number or receipt id is used twice | the history rises, also for one backup restored twice; nothing lies in the gap | 4,871,482 | held |
| The new history keeps P1 to P3 | the rules above: lost uploads are sent again (38,256 new receipts), and each zone is wiped in turn | 3,288,822 | held |
| Audit scores, assignments, the manifest and the audit log last | an exchange that is left alone must answer as before, after each run, restore and override | 32 | held |
| **Full disks** `status` counts one as failed | `disk_full`, `healthy`, `survives` and `serving`, from 3 s on | 1,488 | held |
| With too little room, new uploads get `disk_full` | within 5 s, which is our own limit | 8,988 | held |
| Reads and retries go on | every one | 200,657 | held |
| **API** A model keeps its revision, and a new one is raised above all before it | `POST X/models` under faults, against the written rules; forgetting by a probe | 73,751 | held |
| Answers name the nodes' addresses | against the credentials | 336,726 | held |
| Three exports at a time; two slow ones stay whole, and the third is cut | a probe | 19 | held |
| Every node names the same assignments and placement | a probe | 19 | held |
| A revoked or replaced token works nowhere | tried at every node at once, under faults and after restores; on an open request by a probe | 10,274 | held |
| A valid token is never turned away; roles | every answer; a probe of 12 routes with 6 callers | 79,066,871 | held |
| Refusals have the documented status and `final`; a response ends early only with one | every answer | 97,354,377 | held |

**It can fail.** `go test ./test/crosscheck` plants 48 breaches in a real record, and each must be found under its rule's name.
`-faults planted-rollback -rate 1000 -seed 707` rolls back and reboots all nodes, which [the fence cannot see](../docs/design/fence.md): on 5b4e251 that broke 21 rules.
Run 15 broke two on e51fa92.

## Again, with a stricter rule on hanging up

A review found that the 19 runs excused any upload for which no answer had begun, in a cut's first 5 s or within 12 s of a restart: whatever the error, and even on a new connection.
Since 99483bc, a request is sent once more, on a new connection, only if its connection had been used before and closed before any byte of an answer. A timeout is no close.
Both sends are one operation, timed from the first, and it must get a reason. The other rules that counted such a silence still do.
One exception is left: a connection that is refused within 1.5 s of the node's being down, because the trap's last step begins before the restarted node listens.
Requests with a damaged frame are still skipped by this rule.

The server was the same binary of 5b4e251, with the same loads, seeds and limits. Each run was made once.

| run | receipts a second | operations | frames under this rule | requests resent | of those, to a cut-off node | longest gap | slowest refusal | rules broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,396 | 2,312,663 | 109,763 | 985 | 0 | 1.11 s | 1.99 s | none |
| 2 | 725 | 1,895,435 | 74,025 | 947 | 0 | 1.23 s | 2.57 s | none |
| 3 | 873 | 2,171,211 | 75,733 | 1,397 | 0 | 1.04 s | 2.57 s | none |
| 4 | 686 | 2,515,234 | 69,535 | 1,005 | 0 | 1.13 s | 2.52 s | none |
| 5 | 19,341 | 14,609,575 | 477,507 | 272 | 1 | 1.40 s | 1.97 s | none |
| 6 | 18,731 | 14,886,072 | 484,245 | 1,458 | 2 | 0.75 s | 2.02 s | none |
| 9 | 18,956 | 10,023,072 | 500,880 | 1,885 | 18 | 0.98 s | 1.70 s | none |
| 10 | 17,365 | 9,681,262 | 503,043 | 2,793 | 85 | 1.01 s | 2.15 s | none |

Runs 5 and 6 had the machine to themselves during their load. Runs 1 to 4 shared it with each other and with the settling of run 6, at a load average of up to 231.
Runs 7, 8, 11 and 12 also have cuts, and were not made again.

## The checks that failed

In none of them was a receipt lost, or a version or label wrong.

### dc661df

Ten runs, 63.6 million operations, 335 faults. In run 9, three restarts of A in 25 s filled its disk, though the live uploads were 0.12 GB. A second later C lost power, and **no shard gave a receipt for 7.07 s.**
Uploads waited or got `overloaded`, never `disk_full`, and `status` said "Serving". See [reclaiming-space.md](reclaiming-space.md#what-went-wrong) and [full-disks.md](full-disks.md).

### 4db530c

Ten runs, 86.3 million operations, 323 faults. In the trap of run 9, **A took more than 5 s to refuse 80 uploads**, and some had no answer in 8 s. Bodies that had already been refused
were flooding the link: see [refusing.md](refusing.md).

### 701e95a

One trial, at 21,000 receipts a second, broke the first draft of the rule that a cut-off node does not just hang up: **34 frames of 413,113 got no reason**, about 2 s into a cut.
They had been sent on kept connections that the node was closing. We left the node as it was and narrowed the rule, too far: see finding 14.

### e51fa92

The check had gained an idle exchange with the default window, and that showed a new way to strand space. Three of the twelve runs that were made failed; the rest on VMs were not made.

- **Run 9: A's disk was full after 58 s**, and ten minutes after the load it still held 6.6 GB for 0.12 GB of live uploads. When C lost power, 17,376 requests failed, for `disk_full` in all that the judge lists.
  Two slow exports from the full node also broke off, because its peers had freed what it lacked. By our mistake this run's faults were spread over 202 s, in place of 99.
- **Run 6 filled the machine's disk**, while run 5 was settling on it with its own stranded space. The cluster did not become healthy, and 11,823 requests failed.
- **Run 5: 192 uploads to a cut-off node were refused late**, after up to 11 s, before any disk was full. Three other runs were settling on the same machine. The recorder was demonstrably late: it noted 180 of them after its
  own limit of 8 s, and the rest together with dozens of unrelated answers from both nodes. That does not exclude the node, so the run counts as failed. Since then nothing else runs during a heavy run's load.
  Seeds, load and limits are unchanged, and [the change was reviewed](changed-tests.md).

Run 15 was then written for the exports. It showed that **a slow backup from a full node lacked up to 705 of 3,757 live uploads**, with a right checksum, though the other nodes had them.

## What the passes found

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
| 10 | A full disk beside a dead node: uploads hung, and `status` said "Serving" | fixed in 66b971f and 3e9ba81 |
| 11 | **A cut-off node refused too slowly** under heavy load | fixed in 701e95a |
| 12 | **After a restart, dead uploads were kept for the longest window of any exchange**, until disks filled | fixed in ab9f1f4 |
| 13 | **Slow backups from a node with a full disk lacked uploads**, and its exports broke off | fixed in ab9f1f4 |
| 14 | When a cut ends an HTTP/1.1 response early, the connection still looks usable, and the next request on it fails at once with no reason: 34 frames of 413,113 in a trial on 701e95a | left in the node. A first draft of the rule counted them. The second excused far more, and the 19 runs had that; [the third](#again-with-a-stricter-rule-on-hanging-up) resends them and requires a reason |

Fifteen earlier runs, from 0a193a9 to f7dac7f, had 52 million operations. Four failed, all by finding 8.

## Where the check itself was wrong

- **One run on separate VMs failed, at c8dfd2b.** Its faults were timed blindly. Because of finding 7, it wiped one zone while another was still
  recovering from an old disk. That loses two of three zones' disks, which no promise covers: about 6,000 payloads were on no node, reads of
  them were refused, and receipts stopped for 12 and 9 s. No answer was wrong. On five nodes it cut two off while a third was not yet sound, and
  measured 3.48 s. Schedules have since waited for `status --wait` after a recovery. That change was reviewed.
- A probe expected a site's last receipt in a shard to be forgotten at the horizon, which the docs do not require. And ten short pauses were
  declared as one fault, so a fresh failover looked late. Both corrections are in [changed-tests.md](changed-tests.md).
- Twice, on 4db530c and e51fa92, we rebuilt the schedule of runs 9 and 10 with its faults too far apart. Those runs do not count as repeats. The faults now follow the load's own clock.

## Not checked

This is as of 5b4e251. The second check has [its own list](#what-the-second-check-left-out).

- **Nodes that are short of processor time**, which finding 7 and run 5 on e51fa92 suggest may be slow to refuse or resume. The heavy runs had the machine, or 8 cores a node, to themselves.
- Whether a cut-off node hangs up on a request that has a damaged frame.
- How long a request waits if it is sent in the last 5 s of a cut, or to a node that is catching up after one.
- Failing disks, beyond flipped bits; a cut between clients and nodes. On one machine a kill keeps the page cache, so only the runs on VMs test syncs.
- On separate machines: five nodes, five zones, changes of the membership, backups and restores. There the victims were taken in turn, not by who led.
- An override under load, or of a node that lags. A restore to another number of nodes, other hosts or a new authority. The commands `backup`, `export` and `verify`: the check reads the streams itself.
- Backups and full disks under the heavy load, on this commit; one trial of each on earlier commits broke no rule. A full disk in only part of a zone. A slow backup or export whose holders fail meanwhile need not finish.
- Scoring models and changing assignments while faults strike; whether weights are scored rightly, and assignments chosen well. An address that changes: every new machine took an old one's. Certificates, upgrades and the dashboard.
- Whether the reason that a waiting cluster gives is the right one.
- That space returns has no rule of its own. It shows only when a disk fills, or in the sizes above.
- The Python and Go clients, and the full size: these runs have 96 sites and at most 1,000 shards, for minutes.

## The second check

Someone else, who had read neither the server nor its clients, listed what the docs now promise, and added fault scenes and [drills](../test/crosscheck/README.md#drills) for what the crosscheck lacked.
**Its first 22 runs recorded 60.9 million operations and 6.8 million receipts under 1,004 faults. No receipt was lost or doubled, and no version or label was wrong, but eight runs broke a rule.**
Two defects of the node explain those, and the drills found a third in the Python client.

| | defect | evidence |
| --- | --- | --- |
| 15 | **A node that waits with an empty disk closed honest sites' connections in mid-answer,** with no flood, and logged that `public_connections` had been reached. | 9,816 frames got no reason, in five runs. `local -rate 1500 -seed 1411 -faults trap-wipe,trap-wipe,trap-wipe` shows it. |
| 16 | **A node that had been paused denied a score that it had recorded,** once eight later scores had pushed it out. It said that the model had no score. After a first fix (86e2787) it could still say `stale` or `withdrawn`. | 77 answers and lines of lists, in five runs. `local -rate 2000 -seed 1403 -faults flap,flap,flap,flap,flap,flap` shows it, but not every time. |
| 17 | The Python client's first `flush` after a loss returned nothing, so a short program closed before it had sent the upload again. | The drills `lost` and `all_lost` fail at a861b03, and pass at 8b33551. |

We traced 15 and 16 in some of those runs, and attribute the others by the rule that they broke. They were fixed in 3a01cb1 and 1686cd7.
**Only some runs were repeated after those fixes, and two of them still broke a rule.** In 19 the check was wrong, and [its rule has been replaced](#a-lapsed-score). In 18 we suspect the check too, but no rule has been changed, and that run counts as failed.
All seven drills pass at 3a01cb1. The long runs on 3 and 5 nodes were begun there too, but our time on the VMs ended before their verdicts.

| | open | |
| --- | --- | --- |
| 18 | Three frames failed with "http2: client conn could not be established", within 34 µs, and 3 ms after their node had begun to start. | It looks like an unused connection to the process that was killed. At that moment the rule excuses only a refused connection. |
| 19 | One receipt had no score. The site's highest scored revision below it had lapsed, but a lower one, which a paused node had recorded later, had not. | Settled below: the node was right to give none. |

### A lapsed score

Someone who wrote neither the server nor the checkers judged finding 19. Revision 176 was scored in generation 17. Revision 172 was sent earlier, but
a paused node recorded it three generations later. An upload of revision 177 came when only 176's score had lapsed, and got no score. The judge expected 172's.

The judge was wrong. By api.md, an upload has the score of the highest scored revision that is not above its own, which was 176. Nothing there falls
back on a lower one, and that would calibrate a model by an older model's fit, which the site had already replaced. api.md now says so outright.

The lab's checker had the same mistake. In both, a score that was certainly recorded before the upload now hides all lower revisions. If it has certainly
lapsed, the receipt must have no score. If it may have lapsed, the receipt may have that score or none.

| the record of seed 1405 | old judge | new judge |
| --- | --- | --- |
| as it was recorded | breaks the rule on calibrations | breaks no rule |
| with 172's calibration and weights planted in that line | keeps the rule on calibrations | breaks it |

The run was not repeated: the same record was judged again. The planted faults of both checkers are still found, and each checker has a new
`TestALapsedScoreDoesNotBringBackALowerRevisions`, which fails with the old rule.

### The runs

Each run had an 8-core VM to itself, but for those on separate VMs, where three nodes had a 4-core VM each. The VMs' speed varies. Each was made once for each commit.

| run | commit | operations | receipts | faults | longest gap | slowest refusal | defects |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | a861b03 | 2,827,864 | 351,329 | 60 | 0.98 s | 1.96 s | 15, 16 |
| 5 nodes | a861b03 | 2,399,732 | 239,518 | 62 | 1.41 s | 2.60 s | 16 |
| 6 in 3 zones | a861b03 | 2,674,729 | 267,632 | 60 | 0.83 s | 2.53 s | none |
| restores | a861b03 | 2,606,288 | 112,056 | 19 | 0.91 s | 1.98 s | 15 |
| full disks | a861b03 | 1,330,615 | 124,379 | 9 | 0.25 s | no cut | none |
| heavy | a861b03 | 6,624,714 | 921,836 | 18 | 0.84 s | 1.99 s | none |
| reboots and claims, 3 nodes | a861b03 | 2,740,664 | 316,664 | 58 | 0.24 s | 1.06 s | none |
| reboots and claims, 5 nodes | a861b03 | 3,550,520 | 344,742 | 64 | 0.47 s | 1.06 s | none |
| reboots and claims, zones | a861b03 | 2,863,038 | 268,010 | 58 | 0.30 s | 1.06 s | none |
| separate VMs | a861b03 | 4,232,812 | 566,334 | 16 | 0.87 s | 1.93 s | 15 |
| 3 nodes | 8b33551 | 2,824,942 | 351,175 | 60 | 1.01 s | 2.00 s | 15, 16 |
| 5 nodes | 8b33551 | 2,487,337 | 250,768 | 62 | 1.03 s | 2.63 s | none |
| 6 in 3 zones | 8b33551 | 2,875,212 | 288,928 | 60 | 1.04 s | 2.62 s | 16 |
| full disks | 8b33551 | 1,322,835 | 122,964 | 9 | 0.26 s | no cut | none |
| heavy | 8b33551 | 6,548,466 | 901,115 | 18 | 0.86 s | 2.01 s | none |
| reboots and claims, 3 nodes | 8b33551 | 2,781,990 | 331,998 | 58 | 0.21 s | 1.06 s | none |
| reboots and claims, 5 nodes | 8b33551 | 3,498,683 | 341,074 | 64 | 0.47 s | 0.01 s | none |
| reboots and claims, zones | 8b33551 | 2,818,395 | 260,307 | 58 | 0.23 s | 1.06 s | none |
| separate VMs, markers on a device | 8b33551 | 2,300,373 | 273,144 | 11 | 1.12 s | 1.89 s | 15 |
| flap, seed 1401 | 86e2787 | 550,903 | 74,780 | 60 | 0.79 s | no cut | none |
| flap, seed 1402 | 86e2787 | 530,314 | 72,588 | 60 | 0.82 s | no cut | none |
| flap, seed 1403 | 86e2787 | 493,063 | 66,683 | 60 | 1.63 s | no cut | 16 |
| restores | 3a01cb1 | 2,555,084 | 105,866 | 19 | 0.87 s | 2.01 s | none |
| full disks | 3a01cb1 | 1,317,077 | 124,288 | 9 | 0.30 s | no cut | none |
| separate VMs, the trap alone | 3a01cb1 | 945,407 | 104,766 | 3 | 0.25 s | 1.81 s | none |
| trap, seed 1411 | 3a01cb1 | 346,577 | 30,061 | 9 | 0.96 s | 1.06 s | none |
| trap, seed 1412 | 3a01cb1 | 347,199 | 29,169 | 9 | 0.72 s | 1.06 s | 18 |
| trap, seed 1413 | 3a01cb1 | 343,439 | 27,801 | 9 | 0.71 s | 1.06 s | none |
| flap, seed 1401 | 1686cd7 | 558,209 | 75,829 | 60 | 0.84 s | no cut | none |
| flap, seed 1402 | 1686cd7 | 579,939 | 78,783 | 60 | 1.06 s | no cut | none |
| flap, seed 1403 | 1686cd7 | 501,380 | 68,659 | 60 | 1.13 s | no cut | none |
| flap, seed 1404 | 1686cd7 | 530,256 | 71,847 | 60 | 1.44 s | no cut | none |
| flap, seed 1405 | 1686cd7 | 489,236 | 67,844 | 60 | 0.84 s | no cut | 19 |
| flap, seed 1406 | 1686cd7 | 524,084 | 70,441 | 60 | 0.91 s | no cut | none |

```sh
crosscheck local -rate 2000 -seed 1401                       # 3 nodes
crosscheck local -rate 1200 -seed 1402 -nodes 5
crosscheck local -rate 1200 -seed 1403 -nodes 6 -zones 3
crosscheck local -rate 1500 -seed 1411 -restores 4 \
  -faults kill,wipe,cut,pause,trap-wipe,storm,rot-payloads,remove-add,replace,relay,mute,long-pause,blackout,rollback
crosscheck local -rate 1500 -seed 1413 -disk 8G -faults full,brim,all-full,full-by-dead,brim-by-dead,restart-full,wipe-full
crosscheck local -rate 12000 -classes 14 -items 500 -shards 1000 -seed 1404 -generation 2s -window 6s \
  -faults kill,wipe,relay,trap-reboot,long-pause,rot-payloads,blackout,cut,clean-reboot-by-dead     # heavy: about 8,400 receipts a second
NEW=clean-reboot,clean-reboot-by-dead,trap-deposit,claims-wiped,claims-payloads,claims-behind,claims-dead,claims-link,claims-hung,claims-full
crosscheck local -rate 1500 -seed 1421 -disk 4G -faults $NEW
crosscheck local -rate 1000 -seed 1422 -disk 4G -faults $NEW -nodes 5
crosscheck local -rate 1000 -seed 1423 -disk 4G -faults $NEW -nodes 6 -zones 3
crosscheck drive -rate 4000 -classes 14 -items 500 -shards 256 -window 10s -seed 1431     # separate VMs; 1432 with markers on a device
for drill in flood liar lost all_lost fork quota full; do python test/crosscheck/drills $drill --dir out/$drill; done
```

On separate VMs a power loss drops unsynced writes. With markers in memory, each node lost power in turn (one returned empty), and each was split off (one only one way). Then came a blackout,
two clean reboots beside a dead node, the trap and a pause. With markers on a device, two nodes in turn lost power beside a dead one, and one stayed down after a blackout; a split and the trap followed.

### After the last fixes

Eight of those commands and the seven drills were repeated at 09b9cfd, with the same seeds, each on an 8-core VM of its own.
**They recorded 24.5 million operations under 344 faults, and broke no rule.** The runs across separate VMs, the short runs of `flap` and `trap-wipe`,
and reboots and claims on five nodes were not repeated. Finding 18 was never traced, and went with HTTP/2.

| run | operations | receipts | faults | longest gap | slowest refusal |
| --- | --- | --- | --- | --- | --- |
| 3 nodes | 2,929,222 | 362,768 | 60 | 1.46 s | 1.99 s |
| 5 nodes | 2,506,568 | 251,718 | 62 | 1.33 s | 2.61 s |
| 6 in 3 zones | 2,875,029 | 287,059 | 60 | 0.95 s | 2.62 s |
| restores | 2,692,883 | 108,758 | 19 | 0.82 s | 1.96 s |
| full disks | 1,317,063 | 124,405 | 9 | 0.26 s | no cut |
| heavy | 6,545,001 | 897,483 | 18 | 0.77 s | 1.98 s |
| reboots and claims, 3 nodes | 2,745,702 | 317,892 | 58 | 0.23 s | 1.06 s |
| reboots and claims, zones | 2,856,535 | 274,788 | 58 | 0.24 s | 1.06 s |

The candidate before it, 2b96168, failed two of the three runs that reached a verdict, because a node that had been cut off went on
calling itself slow. The other runs were stopped, and [that design was taken out](slow-nodes.md#why-it-was-taken-out).

### Each promise, again

Counts are over the first 22 runs. The drills' figures are from 8b33551.

| promise | how it was checked | checks | result |
| --- | --- | --- | --- |
| **P1** A receipt survives, and counts once | each is in the replayed version that it names | 6,848,024 | held |
| A retry gets the same receipt; other content is refused | every answer about a known upload | 40,055,338 | held |
| A cut-off or finally refused upload is never listed | damaged frames, and the final lookups | 8,930,561 | held |
| "Too old" only past the horizon | an exchange with a horizon of 20 s | 148,253 | held |
| **P2** Versions only increase, in real time | each read, against all that was answered before it | 51,309,055 | held |
| A version lists exactly its receipts, and none past the bound | every list, against the replay | 10,143,854 | held |
| Labels follow from the list, bit for bit | the vote and the calibrations, as consensus.md has them | 2,563,517 | held |
| A receipt has the calibration that was due to it, for good | every model is fitted again | 6,009,335 | **defect 16** |
| Replicas that differ are found, and the node stops answering | drill `fork`: a second `create`; a restart of the node that differs; `salvage` | 10 | held: 0.1 s |
| **P3** Stale and future models are refused, with a true reason | every receipt and refusal | 15,183,729 | held |
| The generation never falls or outruns its period | reads at every node | 8,407,898 | held |
| A receipt stays until it ends, and the site is told how | fates, against the replay | 540,381 | held |
| A loss is recorded and told, not while a node is silent, and the shard carries on | drills `lost` and `all_lost`: 401 receipts destroyed on every disk | 23 | held: 0.8 s; but **defect 17** |
| **P4** Receipts resume within 3 s | gaps in every shard of the pulse | 705,798 | held: 1.63 s |
| A cut-off node refuses within 5 s, and gives nothing new | its uploads and newest reads | 450,553 | held: 2.63 s |
| It gives a reason, and does not hang up | its uploads | 1,398,963 | **defect 15** |
| A node with an old or empty disk does not answer; the cluster says why, and resumes | the traps, also with a disk that was copied during a clean reboot | 130,244 | held |
| A clean reboot beside a dead node needs no operator | each other node or zone in turn, under load; all must serve from 3 s after its start | in 9 runs | held |
| With markers on a device, neither does a power cut | separate VMs | 3 | held |
| **`status`** claims only what the cluster survives | one node or zone is dead, empty, behind, without payloads, hung, full or has a broken link; its claim is then inflicted | 78 claims, and 48 times none | held |
| **Full disks** refuse uploads, and serve reads and retries | disks filled from outside | 62,883 | held |
| They recover by a withdrawal, or by waiting | drill `full`: 6,213 uploads of 280 kB, and two power cuts | 11 | held: 6 s, and 30 s with generations of 3 s |
| **Quotas** are exact, the client keeps its uploads, and a withdrawal frees the space | a probe in each run; drill `quota`, with the leader killed twice | 22 and 9 | held: freed in 11 s |
| **No caller stops the others** | drill `flood`: 90,326 hostile connections of six kinds, and the leader killed | 11 | held: 183 MB, and a gap of 0.13 s |
| **One site cannot ruin the consensus**, and is named within 10 s | drill `liar`: five crude liars among 16 Python sites, with the leader killed each time | 30 | held: 0.7 s, and at most 0.003 of AUROC |
| **Backups**, restores and an override keep one instant, and use no number twice | four restores and an override | 1,981,426 | held |

**The checks can fail.** The planted breaches of `go test ./test/crosscheck` are all found, and `planted-rollback` broke 28 rules. With SIGTERM in place of SIGUSR2,
`clean-reboot-by-dead` broke a rule. Inflicting one stop more than `status` claimed broke two. The drills have no planted faults. The first draft of `full` looked up
receipts that did not exist, and so could not have seen a loss; it was mended before the run at 8b33551.

### What the second check left out

- Replicas whose *states* or archives differ, and a fork with no majority. Only a forked log was made.
- Lost uploads, forks, liars, quotas and floods on five nodes, with zones or under a heavy load. A drill has three nodes, and one site or sixteen.
- Careful or colluding liars, real predictions, replacing the validation set, and every kind of warning by itself. The liar drill accepts any warning.
- Floods over HTTP/2 or on the monitoring port. Unreadable sectors. A real reboot under systemd: the signal was sent by hand.
- On five nodes the claim was always 1, since four others were sound. The moment at which it returns to 2 was not challenged.
- Nodes that are short of processor time.
- Wall clocks that jump, slow disks and slow links, which the first check tried. Rates above 8,500 receipts a second, and the full size.

## The third check

A third person, who had read neither the server nor its clients, added what the docs had since come to promise: narrow links, lost large packets, too little processor time, saturated disks,
values that can be packed, an override that rejects the node with the last copies, and HTTP/1.1 alone. No rule was loosened.
**On commit a57f3db, 15 runs recorded 39.0 million operations and 4.4 million receipts under 425 faults. No receipt was lost or doubled, and no version or label was wrong.
But three runs broke a time limit, so P4 does not hold in full.** All eight drills passed.

| | finding | on a57f3db |
| --- | --- | --- |
| 20 | A leader whose link narrowed to 1 Mbit/s stopped all receipts for up to 4.6 s. Its old heartbeats kept arriving, and put off the election. | Fixed. The seeds 2210 to 2212 now pass. |
| 21 | `status` still counted on a slow disk after 3.4 s, where the docs say 3. | Fixed. |
| 22 | Beside a slow node, one that has rebooted refuses as `catching_up` for 5 to 6 s. The others serve meanwhile. | **Open.** It no longer showed beside a narrow link, but did beside lost large packets. |
| 23 | Once, a node went on catching up for 23 s after its narrow link had healed. No rule covers that. | Not traced, and not looked for again. |
| 24 | With one node of three dead, and the leader's link at 20 Mbit/s under a far greater load, a shard of the pulse waits just over 3 s for a receipt. | **Open:** 3.12 s. |
| 25 | With one node dead and another full, the full one holds new uploads for 8 s or more, and meanwhile answers `overloaded`, not `disk_full`. The third refuses in 0.3 s. | Broken there, and [fixed since](#after-the-third-check). |

Each run was made once, on an 8-core VM that ran nothing else. The commands are those of the second check and of [the README](../test/crosscheck/README.md), with `-compressible` but for the seeds 1402 and 1411.
The run of finding 24 is `local -compressible -rate 8000 -classes 14 -items 500 -shards 1000 -generation 2s -window 6s -seed 2211 -faults narrow,large-lost,starved,narrow-by-dead,narrow-then-cut`.

| run on a57f3db | seed | operations | receipts | faults | longest gap | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes, the 35 older scenes | 2301 | 2,984,952 | 368,398 | 60 | 0.90 s | none |
| 5 nodes, the same | 1402 | 3,111,509 | 335,061 | 62 | 2.48 s | none |
| 6 in 3 zones, the same | 2303 | 2,868,936 | 300,736 | 60 | 0.98 s | none |
| an override and four restores | 1411 | 2,887,856 | 120,106 | 19 | 0.91 s | none |
| heavy | 2304 | 6,836,637 | 954,821 | 18 | 0.87 s | none |
| full disks | 2311 | 1,304,621 | 125,457 | 9 | 0.25 s | **25** |
| reboots and claims, 3 nodes | 2310 | 2,820,997 | 344,516 | 58 | 0.32 s | none |
| slow nodes, 3 nodes | 2210 | 2,398,806 | 309,583 | 16 | 1.54 s | none |
| slow nodes, 5 nodes | 2211 | 1,949,668 | 212,190 | 16 | 2.20 s | none |
| slow nodes, zones | 2212 | 2,048,377 | 209,749 | 16 | 1.52 s | none |
| narrow links six times, 5 nodes | 2326 | 900,247 | 88,480 | 9 | 1.78 s | none |
| slow nodes, heavy | 2211 | 3,554,945 | 391,981 | 8 | 3.12 s | **24** |
| claims beside a slow node, 5 nodes | 2214 | 1,981,507 | 202,501 | 35 | 1.41 s | **22** |
| claims beside a slow node, zones | 2313 | 1,215,361 | 122,234 | 30 | 1.35 s | none |
| every disk saturated, and each lost in turn | 2312 | 2,148,334 | 307,966 | 9 | 0.92 s | none |

| promise | how it was checked | checks | result on a57f3db |
| --- | --- | --- | --- |
| **P1** A receipt survives, and counts once | each is in the replayed version that it names | 4,393,779 | held |
| A retry gets the same receipt; other content is refused | every answer about a known upload | 25,942,381 | held |
| What is kept is what was sent, packed or not | content from every node, in seven shapes | 882,441 | held |
| A cut-off or finally refused upload is never listed | damaged frames, and the final lookups | 5,961,996 | held |
| Deferred copies lose nothing | each disk is wiped as soon as `status` is healthy, with up to 11,403 copies deferred | 3 wipes | held |
| **P2** Versions only increase, in real time | each read, against all that was answered before it | 29,064,677 | held |
| A version lists exactly its receipts | every list, against the replay | 6,114,136 | held |
| Labels follow from the list, bit for bit | the new vote, as consensus.md has it | 1,303,886 | held |
| Replicas that differ stop; an override keeps their copies | drills `fork` and `override` | 23 | held |
| **P3** Stale and future models are refused, with a true reason | every receipt and refusal | 9,970,662 | held |
| The generation never falls or outruns its period | reads at every node | 5,289,972 | held |
| A receipt stays until it ends, and the site is told how | fates against the replay; and drills `lost` and `all_lost` | 274,801 | held |
| **P4** Receipts resume within 3 s, also beside a slow node | gaps in every shard of the pulse | 460,718 | **broken twice: 24** |
| After 3 s every node of the majority serves | its requests while a fault is in force | 4,350,420 | **broken 349 times: 22** |
| A cut-off node refuses within 5 s, also one with a backlog | its uploads and newest reads | 232,139 | held: 2.63 s |
| It gives nothing new, nor does a node with an old or empty disk | cuts and traps | 138,981 | held |
| **`status`** does not count on a slow node | the others' status from 3 s on; and each claim is inflicted | 827 | held, but see 22 |
| **Full disks** refuse uploads within 5 s, which is our own limit | disks filled from outside | 1,800 | **broken 357 times: 25** |
| **No site ruins the consensus, and no caller stops the others** | drills `liar`, `quota` and `flood` | 50 | held |
| **Backups**, restores and an override keep one instant | four restores and an override | 2,953 | held |

**The runs before it.** Of 22 runs on VMs, seven failed, all on time limits. Of 14 on 6915255, five did: slow nodes on 3 nodes, on 5 and with zones (20, 21), claims on 5 (22, 23), and slow nodes under a heavy load (24).
Of three on f9636f6, two did (20, 22). Two on 4536d3c and three on 7d8ee09 passed. Of five trials on a busy shared machine, two failed. One showed finding 20. In the other, with every disk saturated, receipts stopped for 125 s while
the machine's load average was over 600 and `status` said that a write took 2.5 s. We blame the machine, but did not prove it.

The drill `lost` failed at first, because it looked for an upload's values on the disks, where they are now packed. It now loses an upload that cannot be packed, and asks the same. The first two drafts of `override` had misread the docs,
and one run of `full` was ended by our own time limit.

**Not checked:** separate machines, and so power cuts that drop unsynced writes; the advice `Logitx-Slow`, and clients that follow it; two kinds of slowness at once; and the site agent.

### After the third check

Finding 25 came from the brake on tight disks. A full disk counted as braking hard, so admission held only a few uploads at a time, and the others queued for their refusals.
Admission now stays as wide as usual once the disk is full. On three VMs side by side, the seed 2311 broke the rule 348 times on a57f3db, and in neither of two runs with that change.
It is the only change to the server since a57f3db. Its author made these runs, and the other 14 were not repeated.

The third check's two changes to its own tests were read by someone who had not written them. The rule on cuts only removes an excuse, and the drill `lost` changes one upload's values and none of its checks.
