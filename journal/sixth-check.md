# The sixth independent check

It was made with `test/crosscheck/`, from the documents, the binary and the Python package, by somebody who did not read the server or its clients. The ids of promises are those of [the list](promise-list.md).
Fixes were still arriving, so each run names its commit. The last of them was 3f8d2f7, and most runs were made before it.

**14 runs recorded 10.9 million operations and 1,002,997 receipts under 277 faults, and drills were played 79 times. Once, after two rival overrides, receipts were lost and versions fell.
Nowhere else was a receipt lost or doubled, or a version, list, label or score wrong,** beyond what an override, a restore or a planted fork or loss gives up. Causes are inferred from the nodes' logs.

## Broken promises

### The earlier of two rival overrides serves for seconds when it returns

**It breaks B2, B4 and F9, is a part of [SEC-12](bugs/SEC-12-overrides-that-removed-each-other.md), and is not fixed.** With zones, two nodes were overridden in turn. Each side added machines, removed the other with `authority.json` at hand, and had its files copied out.
The earlier side was started about 2 s after the last copy, and served for 4 s although the later side could reach it. Readers saw versions fall, and 5 of a sample of 475 receipts that should have lasted were gone.
The later side's leader had begun to use its new certificate only 4.6 s after the copy, and was heard 2 s after that.

It showed in one of two such plays of `enemies --zones` (at 9d8391f, with the cores 89% busy), and in neither of two with three nodes. When the earlier side was started 15 s after the copy, it answered nobody, with zones or without.
The documents now tell of this wait. The drill does not wait, so it will fail at times.

### A rebooted node stays unsound beside a starved peer

**It breaks D17 and F3, is filed as [OUT-9](bugs/OUT-9-late-return-beside-a-starved-node.md), and is like [OUT-8](bugs/OUT-8-late-return-beside-a-narrow-link.md).** Of three nodes, one had 3 ms of processor time in every 100, and another rebooted cleanly. It had its marker back and knew the leader after 0.4 s, but refused as `catching_up` for 11 s more.
It became sound only when the leader rebooted in turn and it was elected. Receipts went on at the other nodes. The starved node called itself "no longer slow" for all that time, and our guess is that the repair waited for it.
It showed in one of the two reboots of `reboot-by-starved` (run e04, at 6931aca, with the cores 79% busy). At 3f8d2f7 it showed in one of four (e15, 46% busy), where the node took 5.1 s.
There too it coincided with the starved node's calling itself no longer slow.

### An override's dry run failed at a node that had missed a rotation

**It broke F8, and is fixed** ([SEC-13](bugs/SEC-13-override-needs-the-old-token.md)). The dry run gave up after 30 s with "no node could answer", while `--confirm` worked. It showed with three nodes (48dce1f) and with zones (55199dd), and with neither at 3f8d2f7.

### What the fifth check found

| id | what it was | now |
| --- | --- | --- |
| OUT-3 | A power cut beside a dead node stops a running majority. | **It still shows** (e11), and breaks B8. |
| OUT-5 | A starved node that is cut off refuses late. | **It still shows** (e06), and breaks D13. With 3 ms in every 100, 473 refusals were late, the slowest at 5.55 s. The node also hung up on 70 uploads with no reason, which the fifth check did not see. |
| OUT-7 | A reboot beside a narrow or half-deaf node stops receipts for over 3 s. | It did not show in eight reboots beside a narrow node and four beside a half-deaf one (e04), nor with five nodes (e12) or zones (e05). |
| OUT-8 | A rebooted node returns late beside a narrow peer. | It did not show in its one scene (e07). But see the starved peer above. |

A3, A13, OP13 and D23 are still true only in the changed forms that [the fifth check](fifth-check.md#promises-that-the-fixes-have-changed) describes.

## The recoveries of operations.md

Each was played under load, with Python sites and hand-made requests, and with a copy of its file on each host that changed only when it was copied out. Signals stood in for `systemctl`, and deleting the marker for a reboot.
Where the nodes' addresses had changed, the sites were given the new ones by hand before their last flush, so the drills do not show that a client learns them.

| procedure | drill | followed with three nodes | followed with zones |
| --- | --- | --- | --- |
| An override at a survivor that was cut off with uncommitted entries, then step 4 of "If no majority agrees", a reboot and new nodes | `cut_off` | yes; held | yes; held |
| "If the cluster is already waiting", way 3 | `waiting` | yes; held | yes; held |
| An override after a missed `admin rotate` | `rotated` | yes; held at 3f8d2f7 | yes; held at 3f8d2f7 |
| Rival overrides that remove each other | `enemies` | yes; held | yes; **broken once** |
| Removing, replacing and adding again, with the files copied out | `members` | yes; held | yes; held |
| "Restore" | `restored` | yes; held | yes; held |
| "When replicas differ" | `differ` | yes; held | yes; held |
| "If no majority agrees" | `undecided` | yes; held | yes; held |

With zones, an override brings no uploads back until a second zone has a machine, and the node to override may be one without a vote. The command says both.

## Our own mistakes, and changes to the checker

- **`ended`.** The keepsake required a site's standing never to change, and it now has a field that lists removed machines. That was the only difference in runs s1 and s2. The keepsake now leaves it out, as it does the addresses.
- **Full disks in e09.** The faults leave 200 MiB free, which is more than the reserve of a disk of 2 GB, so the disks were not yet full when the judge took them to be. Run e13 plays three of those faults on disks of 3 GB.
  The judge also forgot the full disks when it replayed a history after an override, and so could not explain shards that they had emptied. It now asks the first history about the versions that were kept, and the same record then breaks no rule but those two about the disks of 2 GB.
- Somebody else read both changes to the checker. The judge is as strict as before. Nothing in the checker tests the content of `ended`.
- **The first plays of the new drills** had the mistakes that their rows name, and were played again once the drill had been changed.
- **The judge still forbids the numbers that an override gives to commands in doubt.** Its own overrides follow the load, and none gave such a number. The drill `cut_off` provokes them, and requires that no id or number has two meanings, but does not check their range.

## What was left out

We had five cores, and for the last part ten, with up to three runs or five drills on each five. So a limit of time that held did so on busy cores. The disks were in memory.
Three planned runs were not made for lack of time: every fault with five nodes, every fault with zones, and slow nodes at 8,000 uploads a second. Runs e05, e06 and e07 were cut down to fewer faults before they began. Runs e13 to e15 were added.
We did not use separate machines, jumps of the wall clock, unreadable sectors or the full size, and did not run `make test`. The sites' slow links were a proxy that loses no packets, and the agent ran only on a fast one. The imports did not cross narrow links.

## Every run

Each is `bin/crosscheck local -dir DIR` with these flags. They were chosen beforehand, but for those named above, and none was made twice. "Busy" is the mean use of its five cores, and the longest gap leaves out times with no majority.

| run | commit | flags | operations | receipts | faults | longest gap | busy | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| s1 | 48dce1f | `-compressible -rate 300 -seed 9301 -disk 2G -restores 2 -faults power,power-all,power-all-wipe,power-storm,replace,remove-add,trap-wipe,rot-state,lose-ledger,storm` | 420,453 | 16,440 | 12 | 0.30 s | 68% | held, but for our mistake about `ended` |
| s2 | 48dce1f | `-compressible -rate 200 -seed 9302 -nodes 6 -zones 3 -disk 2G -restores 1 -faults power,power-all-wipe,power-storm,remove-add,replace,slow-commits,trap-rollback` | 386,049 | 18,768 | 10 | 0.29 s | 80% | held, but for our mistake about `ended` |
| e01 | 9d8391f | `-compressible -rate 1000 -seed 9311` | 2,074,897 | 245,228 | 60 | 2.25 s | 94% | held |
| e08 | 9d8391f | `-compressible -rate 800 -seed 9318 -disk 3G -faults full,brim,all-full,full-by-dead,brim-by-dead,restart-full,wipe-full,claims-hung,claims-full,saturated,saturated-by-dead,all-saturated` | 1,814,539 | 202,459 | 35 | 0.76 s | 93% | held |
| e04 | 6931aca | `-compressible -rate 600 -seed 9314 -faults reboot-by-narrow,reboot-by-narrow,reboot-by-narrow,reboot-by-narrow,reboot-by-large,reboot-by-large,restart-by-narrow,reboot-by-starved,stutter,flap,chase` | 1,576,038 | 161,893 | 76 | 1.49 s | 79% | **a late return beside a starved node** |
| e09 | 6931aca | `-compressible -rate 400 -seed 9319 -nodes 6 -zones 3 -disk 2G -restores 1 -faults full,all-full,full-by-dead,wipe-full,saturated,all-saturated,power-all-wipe,replace` | 1,657,260 | 96,875 | 17 | 1.01 s | 94% | our two mistakes with full disks; the other rules held |
| e11 | 6931aca | `-rate 100 -seed 8118 -faults power-by-dead` | 37,184 | 1,014 | 3 | 0.30 s | 79% | **OUT-3** |
| e12 | 6931aca | `-compressible -rate 400 -seed 9322 -nodes 5 -disk 2G -restores 1 -faults power,power-all-wipe,power-storm,reboot-by-narrow,reboot-by-narrow,remove-add,starved-then-cut` | 832,725 | 43,013 | 16 | 0.86 s | 95% | held |
| e05 | 3f8d2f7 | `-compressible -rate 400 -seed 9109 -nodes 6 -zones 3 -faults deposit-by-large,reboot-by-narrow,large-then-cut` | 381,000 | 35,602 | 10 | 1.45 s | 97% | held |
| e06 | 3f8d2f7 | `-compressible -rate 1500 -disk 1500M -seed 8106 -faults starved-then-cut,tenth-then-cut,hung-then-cut` | 517,896 | 68,392 | 6 | 0.66 s | 86% | **OUT-5** |
| e13 | 3f8d2f7 | `-compressible -rate 300 -seed 9323 -nodes 6 -zones 3 -disk 3G -faults full,all-full,full-by-dead` | 280,313 | 21,057 | 4 | 0.31 s | 96% | held |
| e14 | 3f8d2f7 | `-compressible -rate 300 -seed 9324 -nodes 5 -faults kill,cut,pause,trap-wipe,trap-deposit,storm` | 281,422 | 25,925 | 11 | 0.81 s | 87% | held |
| e07 | 3f8d2f7 | `-compressible -rate 500 -seed 8104 -nodes 5 -faults claims-narrow` | 297,711 | 28,956 | 7 | 0.27 s | 89% | held |
| e15 | 3f8d2f7 | `-compressible -rate 600 -seed 9325 -faults reboot-by-starved,reboot-by-starved` | 310,392 | 37,375 | 10 | 0.42 s | 46% | **a late return beside a starved node** |

The drills are `python test/crosscheck/drills NAME --dir DIR`, in the order in which they were played. Besides those that were changed, most of the recoveries and `late` were played again on later commits.

| drill | commit | checks | busy | verdict |
| --- | --- | --- | --- | --- |
| `cut_off` | 48dce1f | 26 | 77% | held |
| `enemies` | 48dce1f | 25 | 80% | held |
| `members` | 48dce1f | 20 | 83% | held |
| `undecided` | 48dce1f | 19 | 65% | held, but its list of receipts to salvage was empty |
| `waiting` | 48dce1f | 19 | 79% | held |
| `rotated` | 48dce1f | 17 | 82% | **the dry run failed** |
| `restored` | 48dce1f | 21 | 82% | held |
| `differ` | 48dce1f | 14 | 75% | held, but its list of receipts to salvage may have been empty |
| `late` | 55199dd | 1 | 68% | our mistake in reading refusals ended it |
| `erasure` | 55199dd | 21 | 89% | held |
| `long_lists` | 55199dd | 11 | 89% | held |
| `imports` | 55199dd | 27 | 91% | held |
| `cut_off --zones` | 55199dd | 31 | 88% | our mistake about zones; the rest held |
| `members --zones` | 55199dd | 21 | 89% | held |
| `enemies --zones` | 55199dd | 12 | 89% | our mistake about zones; it did not end |
| `undecided --zones` | 55199dd | 22 | 86% | held |
| `waiting --zones` | 55199dd | 21 | 93% | held |
| `rotated --zones` | 55199dd | 17 | 90% | **the dry run failed**; and our mistake about zones |
| `restored --zones` | 55199dd | 21 | 88% | held |
| `differ --zones` | 55199dd | 15 | 91% | held |
| `late` | 55199dd | 14 | 85% | held |
| `enemies --zones` | 9d8391f | 43 | 89% | **the earlier side served for 4 s** |
| `cut_off --zones` | 9d8391f | 31 | 94% | held |
| `differ` | 9d8391f | 14 | 85% | held |
| `undecided` | 9d8391f | 19 | 77% | held |
| `late --zones` | 9d8391f | 14 | 82% | held |
| `erasure --zones` | 9d8391f | 21 | 96% | held |
| `long_lists --zones` | 9d8391f | 11 | 95% | held |
| `imports --zones` | 9d8391f | 27 | 96% | held |
| `enemies --zones`, with a wait of 15 s | 9d8391f | 18 | 97% | our mistake ended it: it did not go to the node with the newer ledger |
| `enemies`, with a wait of 15 s | 9d8391f | 27 | 96% | held |
| `rivals` | 9d8391f | 10 | 86% | held |
| `laggard` | 9d8391f | 12 | 81% | held |
| `override` | 9d8391f | 13 | 78% | held |
| `enemies --zones`, with a wait of 15 s | 9d8391f | 43 | 84% | held |
| `fork` | 9d8391f | 10 | 81% | held |
| `lost` | 9d8391f | 18 | 88% | held |
| `all_lost` | 9d8391f | 5 | 88% | held |
| `restless` | 9d8391f | 18 | 87% | held |
| `chores` | 9d8391f | 15 | 87% | held |
| `spools` | 9d8391f | 16 | 87% | held |
| `clinic` | 9d8391f | 17 | 67% | held |
| `learner` | 9d8391f | 2 | 85% | held |
| `liar` | 9d8391f | 30 | 57% | held |
| `quota` | 9d8391f | 9 | 56% | held |
| `scrub` | 9d8391f | 3 | 39% | held |
| `flipped` | 9d8391f | 6 | 26% | held |
| `satellite` | 6931aca | 7 | 76% | held |
| `far_failover` | 6931aca | 2 | 65% | held |
| `cut_off` | 6931aca | 27 | 81% | held |
| `cut_off --zones` | 6931aca | 31 | 80% | held |
| `enemies` | 6931aca | 27 | 80% | held |
| `enemies --zones` | 6931aca | 43 | 87% | held |
| `members` | 6931aca | 20 | 87% | held |
| `members --zones` | 6931aca | 21 | 90% | held |
| `rotated` | 3f8d2f7 | 17 | 75% | held |
| `rotated --zones` | 3f8d2f7 | 17 | 62% | held |
| `full` | 3f8d2f7 | 11 | 86% | held |
| `marker` | 3f8d2f7 | 9 | 94% | held |
| `blocked` | 3f8d2f7 | 4 | 90% | held |
| `squatter` | 3f8d2f7 | 2 | 45% | held |
| `upkeep` | 3f8d2f7 | 9 | 30% | held |
| `dashboard` | 3f8d2f7 | 5 | 61% | held |
| `flood` | 3f8d2f7 | 11 | 78% | held |
| `storm` | 3f8d2f7 | 6 | 89% | held |
| `cut_off --zones` | 3f8d2f7 | 31 | 82% | held |
| `cut_off` | 3f8d2f7 | 27 | 82% | held |
| `waiting` | 3f8d2f7 | 19 | 82% | held |
| `waiting --zones` | 3f8d2f7 | 21 | 85% | held |
| `restored` | 3f8d2f7 | 21 | 81% | held |
| `restored --zones` | 3f8d2f7 | 21 | 80% | held |
| `differ` | 3f8d2f7 | 14 | 75% | held |
| `differ --zones` | 3f8d2f7 | 15 | 67% | held |
| `undecided` | 3f8d2f7 | 19 | 69% | held |
| `undecided --zones` | 3f8d2f7 | 22 | 76% | held |
| `members` | 3f8d2f7 | 20 | 87% | held |
| `members --zones` | 3f8d2f7 | 21 | 90% | held |
| `late` | 3f8d2f7 | 14 | 86% | held |
| `late --zones` | 3f8d2f7 | 14 | 59% | held |

Four more things were run, once each.

- **Older data** (55199dd). A script on the drills' rig, which is not in the repository, gave this release the disks, a backup and an export of e81d01a, and the other way round. Each was refused with both formats named, and no byte of a disk changed. A node of the other release with an empty disk did not join.
- **`make demo`** in a fresh clone (9d8391f) took 129 s once its packages were installed. None of its 9,186 receipts was lost or doubled, and the lying hospital was named.
- **`logitx bench workloads/peak-failover.toml --scale 0.15`** (3f8d2f7) counted 3,797 uploads a second with no miss or violation, and its longest gap was 0.97 s. It shared five cores with another run, and its p99 of 1.8 s missed the limit of 1 s. That neither repeats nor refutes the README's figures.
- **`logitx bench` of `full-size.toml`** with 20 items in a shard, for 20 s at a tenth of its rate (3f8d2f7), had 2.5 million live uploads, and the largest node took 1.64 GB. It had no miss or violation. Its five shared cores could not keep up with the reads, so uploads became readable only after about 30 s.

## Each promise

"The runs" are all those above, at commits 48dce1f to 3f8d2f7, and each drill's commit is in its row. "In part" means that the rest of the promise was not checked, within the limits that the fifth check gives for the same drill or probe.

| id | how it was checked | result | commit |
| --- | --- | --- | --- |
| B1, B3, B5 to B7, B9, B10, B13 | the judge and the probes | held | the runs |
| B2, B4 | the judge, with power cuts that drop unsynced writes; all the new drills | **broken once, after rival overrides;** held otherwise | 9d8391f; the runs |
| B8 | requests to the majority during each fault | **broken: OUT-3** | 6931aca |
| B11 | drills `satellite` and `far_failover`; no absence of hours | held in part | 6931aca |
| B12 | drill `storm` | held | 3f8d2f7 |
| B14 | the checker and the agent send only predictions; not at full size | held in part | the runs |
| R1 | `make demo` in a fresh clone; not `make test` | held in part | 9d8391f |
| R2 | | not checked | |
| R3 | three and five nodes, and six in three zones; one only after overrides | held | the runs |
| R4, Q1, Q2 | drill `liar` | held | 9d8391f |
| R5 | one command, at 15% of its rate on shared cores | not checked: the figures need other machines | 3f8d2f7 |
| D1 to D9, D11, D14 to D16, D18, D20, D25 | the judge, the traps and the probes; drill `members` | held | the runs |
| D10, D21, D26 | the judge; no wall clock was moved, overload was only that of slow disks and links, and folders were lost only with short lists | held in part | the runs |
| D12, A24 | drills `lost` and `all_lost` | held | 9d8391f |
| D13 | timed requests at cut-off nodes | **broken: OUT-5** | 3f8d2f7 |
| D17 | scenes with slow nodes (e04 to e08, e12, e15) | **broken: a late return beside a starved node** | 6931aca, 3f8d2f7 |
| D19 | status beside a slow minority; the logs were not searched | held in part | the runs |
| D22, A27 | full and saturated disks under load (e08, e09, e13) | held | 9d8391f to 3f8d2f7 |
| D23 | a probe of an idle network | held in part, in its changed form | the runs |
| D24, Y4 | drill `blocked`; the time of the first refusal was not measured | held | 3f8d2f7 |
| A1, A2, A4 to A10, A14, A17, A18, A21 to A23 | the judge and the probes | held | the runs |
| A3, A13 | the judge and the probes; drill `erasure` | held in their changed forms | the runs; 55199dd, 9d8391f |
| A11, O4, O5, OP5, OP14, OP17, S5 | drill `chores`; the traps | held | 9d8391f |
| A12 | a probe; drill `quota` | held | 9d8391f |
| A15, OP12, S4 | drill `chores` | held in part | 9d8391f |
| A16, A19, O1, O6, OP1, OP2, OP4 | the judge, the probes and the runs' set-up | held in part | the runs |
| A20 | drill `long_lists`: 600 sites, any earlier base, any node, across a restore and an override, also with zones | held | 55199dd, 9d8391f |
| A25, A28, M2, OP16 | drill `upkeep` | A28 held; the others held in part | 3f8d2f7 |
| A26, OP10, OP11 | overrides and restores in s1, s2, e09 and e12; drills `restored`, `restless` and `cut_off` | held | 48dce1f to 6931aca |
| A29, S6 | drill `flood`: 81,586 connections; traps with an empty disk | held | 3f8d2f7 |
| O2, S2, S3, S7 | the judge and the probes; drills `late` and `rotated` | held | the runs |
| O3 | acts repeated across faults; drills `late` and `imports`, also with zones | held | 55199dd, 9d8391f |
| C1 to C5 | labels recomputed bit for bit by the new rule, and models fitted again | held | the runs |
| F1, F2, F4, F7 | power cuts, restarts, traps and changes of nodes; drill `members` | held | the runs |
| F3 | clean reboots beside a half-deaf, narrow or starved node | **broken: a late return beside a starved node** | 6931aca, 3f8d2f7 |
| F5 | drill `marker` | held | 3f8d2f7 |
| F6 | as B8 | held; OUT-3 is one of its listed waits | the runs |
| F8 | the drills with overrides; the dry run's count was not compared | **broken, and since fixed;** held in part | 48dce1f; 3f8d2f7 |
| F9 | drills `rivals`, `laggard` and `enemies` | **broken once, after rival overrides** | 9d8391f |
| G1, G3, OP15 | drills `fork`, `override`, `differ` and `undecided` | held | 48dce1f to 9d8391f |
| G2 | drill `flipped`; the state, and not the archive | held in part | 9d8391f |
| G4 | every run must become healthy again by itself | held | the runs |
| G5 | the data of e81d01a; no unknown command | held in part | 55199dd |
| M1 | bits flipped and folders deleted (e01, s1) | held | 48dce1f, 9d8391f |
| M3, M4 | drill `scrub`; payloads only | held in part | 9d8391f |
| M5 | power cuts under load; no sector was torn | held in part | the runs |
| OP3 | claims inflicted beside full, hung and narrow nodes (e07, e08) | held | 9d8391f, 3f8d2f7 |
| OP6, OP13 | drill `full` | held; OP13 in its changed form | 3f8d2f7 |
| OP7 | drill `squatter` | held | 3f8d2f7 |
| OP8 | wiped nodes | held | the runs |
| OP9 | saved labels no longer exist | nothing left to check | |
| OP18 | memory with 2.5 million small uploads and an almost empty archive; not the disk | held in part | 3f8d2f7 |
| S1, N2, N3, N5, K1, K2 | drill `clinic` | held in part | 9d8391f |
| S8 | drill `liar`; crude liars only | held in part | 9d8391f |
| S9, Q4, Y1, Y3, Y9, Y10 | drill `spools` | held | 9d8391f |
| Q3, Y5, Y7 | drill `spools` | held in part | 9d8391f |
| H1 to H3 | drill `dashboard` | held in part | 3f8d2f7 |
| Y2, Y8 | drills `restless`, `satellite`, `quota` and `far_failover`; no power loss at a site, and not new addresses | held in part | 9d8391f, 6931aca |
| Y6 | Python sites through every recovery above | held | 48dce1f to 3f8d2f7 |
| N1, N4 | drills `clinic` and `learner` | held | 9d8391f |
| N6 | drill `learner`; not `threads` | held in part | 9d8391f |
