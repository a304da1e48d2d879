# The fifth independent check

It was made with `test/crosscheck/`, from the documents and the binary, by somebody who did not read the server or its clients. The ids of promises are those of [the list](promise-list.md).
Fixes were still arriving, so each run names its commit.

**16 runs recorded 16.8 million operations and 1.64 million receipts under 449 faults, and 25 different drills were played. No receipt was lost or doubled, and no version, list, label or score was wrong.**
Promises of progress were broken, as follows. Causes are inferred from the nodes' logs.

## Broken promises

### OUT-7. While one node reboots beside a slow one, the healthy node calls itself slow and gives up the lead

**It is new, and breaks D19, D17 and F3.** Of three nodes, one had 1 Mbit/s to its peers, and another rebooted cleanly. The healthy node then heard only the narrow one, and logged "this node is slow".
It was elected once the rebooted node was back, and 0.54 s later logged "giving up the lead: this node is slow, and could not hand over". The verdict ended 0.06 s after that.
The rebooted node won the next election before it was sound, and handed the lead back a second later. Receipts stopped for 3.23 s from its start, and 86 requests were refused past the limit.

It showed in one of two reboots beside a narrow node (run e07). The same chain showed with zones, in one of three reboots beside a zone that loses its large packets (e09), where the gap was 3.48 s and 283 requests were refused late.
The cores were 96 to 100% busy both times.
The fourth check saw the same wrong verdict, but it cost nothing then. A node that hears only one peer cannot tell whose link is narrow, so it should give no such verdict.

### OUT-8. A rebooted node becomes sound seconds late beside a peer with a narrow link

**It breaks D17, and is a variant of [OUT-6](bugs/OUT-6-fetch-waits-for-a-half-deaf-peer.md).** Of five nodes, one had 1 Mbit/s to its peers, and another rebooted. It was readmitted at once, but became sound only 5.9 s later,
and refused 1,120 requests past the limit. The other nodes served. It showed in the one such scene (`claims-narrow` in run o6b), with the cores 90 to 95% busy.
Our guess is that the repair waits for the narrow peer, which is slow but not silent.

### The findings of the fourth check

| id | what it was | now |
| --- | --- | --- |
| OUT-1 | A clean reboot beside a half-deaf node stopped the cluster. | It did not show in its four forced scenes (o1), nor in e07, e08 or e09. But see OUT-7. |
| OUT-2 | A score that was declined was recorded. | It did not show, but it has no command, and showed only once in 20,773 scores before. |
| OUT-3 | A power cut beside a dead node stops a running majority. | **It still shows** (o3), and breaks B8. With the markers on a second device, the cluster resumed within 1.4 s of each of 15 such starts. |
| OUT-4 | A leader that is paused again and again keeps the lead. | It did not show (o4, e07). It was rare before. |
| OUT-5 | A starved node that is cut off refuses late. | **It still shows** (o4), and breaks D13. With 3 ms in every 100, 1,150 refusals were late, the slowest at 5.57 s against 8.6 s before. None lacked a reason. |
| OUT-6 | Gaps behind a narrow link, and a late return beside a half-deaf peer. | The late return did not show in three such reboots (o6b), but see OUT-8. Behind the narrow link the gaps were 0.85 s and 0.91 s, against 3.5 s before (o6a). |

### Promises that the fixes have changed

The list has not been weakened, so three of its rows are no longer true as written. The rules of A3 have [another order](bugs/KNOWN-C4-final-refusals-that-lift.md).
A withdrawal [releases content and space at once](bugs/KNOWN-C9-withdrawal-erases.md) only with `--erase`, against A13 and OP13.

### Two drills that failed, and were then changed

- **`storm`** first ran its 200 clinics, their links and the timed bystander in one Python process, on cores that were about 90% busy. After 150 s only 726 of 1,600 uploads had an answer, and the bystander had waited 6.3 s.
  No node logged a warning. With the clinics in twenty processes, all 1,600 had their receipts within 25 s, and the bystander waited 0.23 s. We blame the one interpreter, but took no trace that proves it.
- **`scrub`** first spoilt a new file that may still have been open for writing, and waited 60 s, where [the documents](../docs/design/overview.md#the-scrub) allow ten minutes or six hours. It now spoils a finished file, and the scrub found that in 12 s.

## Changes to the checker

- **The change for KNOWN-C4 is as strict as before.** An upload that was refused as `withdrawn` may still be listed only after the undoing, and that refusal must now also be timely and not superseded.
- **The change for KNOWN-C9 left plain withdrawals out of the load,** and the judge excused early loss of content after any withdrawal. Half of the load's withdrawals are now plain, and only an erasure is an excuse.
- **Power cuts now drop unsynced writes,** by shutting ext4 down with no flush. We confirmed by hand that an unsynced append and overwrite are lost. No sector is torn.
- The fourth check's scenes and drills are now in the repository, with new drills. `chores` expects a forbidden fixed model to be set aside, and to count once it is allowed.

## What was left out

Run e10 (full and saturated disks under the checker's load, on three nodes) was planned, and there was no time for it. Overrides and restores under load were made only on three nodes, with Python sites; with zones they followed the load.
We did not use separate machines, jumps of the wall clock, long lists, unreadable sectors or the full size. The disks were in memory, so the second sync of each receipt cost little. The slow links of sites were a proxy that loses no packets.
Of the 36 promises that the fourth check left out, 33 were checked, many of them in part. A20, which it did check, was left out this time.

## Every run

The runs were chosen beforehand, and are `bin/crosscheck local -dir DIR` with these flags. Those named `o` are the commands of the fourth check's findings. Only e01 and e03 were made again, after the mistake in the checker was mended.
Eight cores were shared by two runs and a drill at a time, and at first also by other work. Only the load of o6a had them to itself. "Busy" is their mean use during the load, where it was recorded. The longest gap leaves out times with no majority and the returns from them, and so the stops of OUT-3 and OUT-7.

| run | commit | flags | operations | receipts | faults | longest gap | busy | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e01 | 270ae32 | `-compressible -rate 800 -seed 9101 -disk 3G -faults power,power,power-all,power-all,power-all-wipe,power-all-wipe,power-all-wipe,power-storm,power-storm,replace,remove-add,storm` | 102,364 | 9,176 | 3 | 0.20 s |  | cut short by our mistake: a node saw its file system shut down before it was killed, and stopped. No rule was broken until then |
| e01b | 87292a3 | `-compressible -rate 800 -seed 9101 -disk 3G -faults power,power,power-all,power-all,power-all-wipe,power-all-wipe,power-all-wipe,power-storm,power-storm,replace,remove-add,storm` | 345,139 | 29,873 | 12 | 0.22 s |  | held |
| e02 | 270ae32 | `-compressible -rate 600 -seed 9102 -restores 2 -faults kill,wipe,cut,trap-wipe,storm,remove-add,replace,mute,blackout,rollback,trap-deposit` | 936,252 | 45,717 | 17 | 0.96 s |  | held |
| e03 | 270ae32 | `-compressible -rate 400 -seed 9103 -nodes 6 -zones 3 -disk 2G -restores 1 -faults power,power-all,power-all-wipe,power-all-wipe,power-storm,remove-add,replace,slow-commits` | 113,937 | 11,045 | 3 | 0.38 s |  | cut short by the same mistake. No rule was broken until then |
| e03b | 87292a3 | `-compressible -rate 400 -seed 9103 -nodes 6 -zones 3 -disk 2G -restores 1 -faults power,power-all,power-all-wipe,power-all-wipe,power-storm,remove-add,replace,slow-commits` | 405,544 | 19,228 | 8 | 0.16 s |  | held |
| e04 | 87292a3 | `-compressible -rate 1000 -seed 9104` | 1,978,824 | 223,299 | 60 | 1.25 s |  | held |
| e05 | 87292a3 | `-compressible -rate 500 -seed 9105 -nodes 5` | 1,789,911 | 180,734 | 62 | 1.17 s |  | held |
| e06 | 7b6a64b | `-compressible -rate 500 -seed 9106 -nodes 6 -zones 3` | 1,834,147 | 182,132 | 60 | 2.37 s | 89% | held |
| e07 | 7b6a64b | `-compressible -rate 600 -seed 9107 -faults reboot-by-large,reboot-by-large,restart-by-large,reboot-by-narrow,stutter,stutter,flap,flap,long-pause,chase` | 998,612 | 100,994 | 81 | 1.55 s | 89% | **OUT-7** |
| e08 | 7b6a64b | `-compressible -rate 400 -seed 9108 -nodes 5 -disk 2G -faults power,power-all-wipe,power-all-wipe,power-storm,reboot-by-large,large/dead,all-saturated` | 765,322 | 84,928 | 25 | 1.42 s | 85% | held |
| e09 | d3bcd15 | `-compressible -rate 400 -seed 9109 -nodes 6 -zones 3 -faults reboot-by-large,deposit-by-large,stutter,clean-reboot-by-dead,large-then-cut,narrow-by-dead` | 687,924 | 58,228 | 32 | 1.34 s | 93% | **OUT-7** |
| o1 | 270ae32 | `-rate 200 -seed 8117 -faults deposit-by-large,deposit-by-large,deposit-by-large,deposit-by-large,deposit-by-dead` | 345,068 | 26,619 | 15 | 1.42 s |  | held |
| o3 | 270ae32 | `-rate 100 -seed 8118 -faults power-by-dead` | 41,539 | 963 | 3 | 0.28 s |  | **OUT-3** |
| o4 | 7b6a64b | `-compressible -rate 1500 -disk 1500M -seed 8106 -faults starved-then-cut,tenth-then-cut,hung-then-cut,trap-wipe,trap-wipe,flap` | 811,515 | 97,770 | 22 | 1.17 s | 88% | **OUT-5** |
| o6a | c9f05f1 | `-compressible -rate 8000 -classes 14 -items 500 -shards 1000 -generation 2s -window 6s -seed 8105 -faults narrow,large-lost,starved,narrow-by-dead,narrow-then-cut,narrow-by-dead` | 4,254,936 | 427,328 | 11 | 2.37 s | 92% | held |
| o6b | 7b6a64b | `-compressible -rate 500 -seed 8104 -nodes 5 -faults claims-narrow,claims-large,claims-large-in,claims-large-out,claims-starved` | 1,376,284 | 137,823 | 35 | 1.29 s | 84% | **OUT-8** |

The drills are in the order in which they were played. One was played again only after it had itself been changed.

| drill | commit | checks | verdict |
| --- | --- | --- | --- |
| `fork` | 270ae32 | 10 | held |
| `override` | 270ae32 | 13 | held |
| `restless` | 270ae32 | 10 | held (an earlier form, with one restore) |
| `chores` | 270ae32 | 15 | held |
| `lost` | 270ae32 | 18 | held |
| `all_lost` | 270ae32 | 5 | held |
| `quota` | 270ae32 | 9 | held |
| `spools` | 87292a3 | 2 | our mistake: a wrong field name ended it |
| `rivals` | 87292a3 | 10 | held, but the readers of the drill failed on a wrong field name, so versions were not watched |
| `clinic` | 87292a3 | 17 | held |
| `laggard` | 87292a3 | 12 | held, but the readers of the drill failed on a wrong field name, so versions were not watched |
| `dashboard` | 87292a3 | 5 | our mistake: it did not press "Log in", so three lines failed |
| `restless` | 87292a3 | 18 | held, but the readers of the drill failed on a wrong field name, so versions were not watched |
| `squatter` | 87292a3 | 2 | held |
| `satellite` | 87292a3 | 10 | our mistake: the addresses lacked `https://`, so we stopped it |
| `dashboard` | 87292a3 | 0 | no checks; it only printed the page, to find that mistake |
| `satellite` | 87292a3 | 7 | held |
| `spools` | 87292a3 | 16 | held |
| `dashboard` | 87292a3 | 5 | held |
| `upkeep` | 87292a3 | 9 | held |
| `rivals` | 87292a3 | 10 | held |
| `laggard` | 87292a3 | 12 | held |
| `blocked` | 87292a3 | 4 | held |
| `flipped` | 87292a3 | 6 | held |
| `scrub` | 87292a3 | 3 | **one line failed:** nothing was found in 60 s. See above |
| `restless` | 87292a3 | 18 | held |
| `learner` | 87292a3 | 2 | held |
| `marker` | 87292a3 | 9 | held |
| `far_failover` | 7b6a64b | 2 | held |
| `scrub` | 7b6a64b | 3 | held |
| `liar` | 7b6a64b | 30 | held |
| `storm` | 7b6a64b | 6 | **three lines failed.** See above |
| `flood` | 7b6a64b | 11 | held |
| `full` | 7b6a64b | 11 | held |
| `storm` | c9f05f1 | 6 | held |

## Each promise

"In part" means that the rest of the promise was not checked.

| id | how it was checked | result |
| --- | --- | --- |
| B1 | only uploads that were sent whole are listed | held |
| B2 | every receipt is in its version after the faults, and content is fetched again; power cuts of all with a minority wiped | held |
| B3 | every answer about a known upload; an exchange with a horizon of 20 s | held |
| B4 | each read against all that were answered before it; drills `rivals` and `laggard` | held |
| B5 | every list against the replay | held |
| B6 | every receipt and refusal; a probe | held |
| B7 | every version has a cause, and fates match the replay | held |
| B8 | requests to the majority while a fault is in force | **broken: OUT-3** |
| B9 | a probe after each run | held |
| B10 | new uploads and reads at cut-off nodes | held |
| B11 | drills `satellite` and `far_failover`; a probe; no absence of hours | held in part |
| B12 | drill `storm` | held; see the first try |
| B13 | labels recomputed bit for bit | held |
| B14 | the checker and the agent send only predictions; not at full size | held in part |
| R1 | | not checked |
| R2 | typed, with one node killed | held |
| R3 | 3 and 5 nodes, and 6 in 3 zones; one node only after overrides | held |
| R4 | drill `liar` | held |
| R5 | | not checked |
| D1 | all rules of safety, in storms of faults too | held |
| D2 | every answer about a known upload; an exchange with a horizon of 20 s | held |
| D3 | other content, also racing | held |
| D4 | every upload is looked up at the end, and many are sent again | held |
| D5 | every list against the replay | held |
| D6 | labels recomputed bit for bit | held |
| D7 | every list against the replay | held |
| D8 | every list against the replay | held |
| D9 | every receipt and refusal; a probe | held |
| D10 | reads at every node; no wall clock was moved | held in part |
| D11 | every version has a cause, and fates match the replay | held |
| D12 | drills `lost` and `all_lost` | held |
| D13 | timed requests at cut-off nodes | **broken: OUT-5** |
| D14 | gaps in each of 12 shards; drill `far_failover` | held beside dead, paused and cut-off nodes; see OUT-7 |
| D15 | the traps, with empty and old disks | held |
| D16 | the traps, with empty and old disks | held |
| D17 | scenes with slow nodes | **broken: OUT-7, OUT-8** |
| D18 | runs with zones | held, but OUT-7 |
| D19 | status beside a slow minority; the logs of runs e07 and e09 | **broken: OUT-7** |
| D20 | every answer after a receipt | held |
| D21 | throttled disks and narrow links under load | held in part |
| D22 | saturated disks, each wiped when `status` allows (e08) | held; copies are no longer deferred |
| D23 | a probe after each run | held |
| D24 | drill `blocked`; the time of the first refusal was not measured | held |
| D25 | nodes removed, added and replaced under load and crashes, also with zones | held |
| D26 | single folders lost, old or rotten; no list of 128 or more | held in part |
| A1 | each read against all that were answered before it; drills `rivals` and `laggard` | held |
| A2 | every refusal | held; three reasons are now not final |
| A3 | every refusal, against the order that api.md now gives | **changed:** `stale`, `future_generation` and `superseded` now come before `leap`, `withdrawn` and `fixed_model`. The new order held |
| A4 | damaged frames; a probe | held |
| A5 | every answer | held |
| A6 | every receipt, and its content | held |
| A7 | every upload is looked up at the end, and many are sent again | held |
| A8 | every line of a list | held |
| A9 | models fitted again, with generations of 1 s, also under slow commits and saturated disks | held |
| A10 | a probe; drill `spools` | held |
| A11 | drill `chores` | held |
| A12 | a probe; drill `quota` | held |
| A13 | withdrawals with and without erasure under faults; probes | **changed:** content is released at once only with `erase`. The rest held |
| A14 | numbering under faults | held |
| A15 | drill `chores`; only the refusal and its lifting | held in part |
| A16 | a probe that all nodes agree; not the choice | held in part |
| A17 | requests go to any node; addresses | held |
| A18 | reads at the window's end, now also after plain withdrawals | held |
| A19 | exact, compact, JSON and 304; not `step` | held in part |
| A20 | | not checked |
| A21 | one order of all such answers | held |
| A22 | every listed id, in each history | held |
| A23 | slow exports and backups under faults | held |
| A24 | drills `lost` and `all_lost` | held |
| A25 | drill `upkeep`: 200 readers at once were all answered, so no refusal was provoked | held in part |
| A26 | an override and restores (e02, e03b); drill `restless` restores twice from the same files | held |
| A27 | drills `full` and `squatter` | held |
| A28 | drill `upkeep` | held |
| A29 | traps with an empty disk; drill `flood` | held |
| O1 | every answer; no fuzzing | held in part |
| O2 | a probe of roles | held |
| O3 | acts repeated across faults | held |
| O4 | the traps; drill `chores` | held |
| O5 | drill `chores` | held |
| O6 | an audit log must outlast each run | held in part |
| C1 | labels recomputed bit for bit | held |
| C2 | follows from C1 | held |
| C3 | a probe; the load's models are fitted again | held |
| C4 | every version is fetched | held |
| C5 | every list against the replay | held |
| F1 | power cuts that drop unsynced writes (e01b, e03b, e08; drill `marker`) | held |
| F2 | restarts beside a dead or half-deaf minority | held |
| F3 | clean reboots beside a dead, half-deaf or narrow node | **broken: OUT-7** |
| F4 | an image from a clean reboot (e02) | held |
| F5 | drill `marker`: 15 power cuts beside a dead node | held |
| F6 | as B8 | held; OUT-3 is one of its listed waits |
| F7 | nodes removed, added and replaced under load and crashes, also with zones | held |
| F8 | drills `override`, `restless`, `rivals` and `laggard`; e02 and e03b; not the dry run's count | held in part |
| F9 | drills `rivals` and `laggard` | held |
| G1 | drill `fork` | held |
| G2 | drill `flipped`; the state, and not the archive | held in part |
| G3 | drills `fork` and `override` | held |
| G4 | the logs of all runs under load | held |
| G5 | drill `upkeep`: files of an unknown format; no unknown command | held in part |
| M1 | bits flipped and folders deleted; drill `upkeep` | held |
| M2 | drill `upkeep`; no unreadable file | held in part |
| M3 | drill `scrub`; payloads only | held in part |
| M4 | drill `scrub`; payloads only | held in part |
| M5 | drill `marker`; no sector was torn | held in part |
| OP1 | every run's set-up; `create` beside a cluster | held in part |
| OP2 | each node wiped as soon as the status is healthy; no timed rolling restart | held in part |
| OP3 | each claim is inflicted beside slow nodes (o6b) | held, but OUT-8 |
| OP4 | status from 3 s into a slowness; drill `full` | held in part |
| OP5 | drill `chores` | held |
| OP6 | drill `full` | held |
| OP7 | drill `squatter` | held |
| OP8 | wiped nodes | held |
| OP9 | saved labels no longer exist | nothing left to check |
| OP10 | backups under faults, restored (e02, e03b); drill `restless` | held |
| OP11 | backups under faults, restored (e02, e03b); drill `restless` | held |
| OP12 | drill `chores`, with 70 spoilt copies; `verify` after drills, and not during faults | held in part |
| OP13 | drills `quota` and `full` | **changed:** it takes `--erase`, or the window. With `--erase` it held |
| OP14 | drill `chores` | held |
| OP15 | drills `fork` and `override` | held |
| OP16 | the cluster must be healthy after each slow scene; drill `upkeep`; 0.5 s was not timed | held in part |
| OP17 | drill `chores` | held |
| OP18 | | not checked |
| S1 | drill `clinic` traces the agent's connections; not what is inside them, and no web server | held in part |
| S2 | a probe of roles | held |
| S3 | old tokens at every node, under faults | held |
| S4 | disks, logs and a backup searched for tokens | held in part |
| S5 | drill `chores` | held |
| S6 | drill `flood`: 73,282 connections | held |
| S7 | every answer, beside revoked tokens from the same address | held |
| S8 | drill `liar`; crude liars only | held in part |
| S9 | drill `spools` searches 19 routes for the labels in several encodings | held |
| Q1 | drills `liar` and `chores` | held |
| Q2 | drill `liar` | held |
| Q3 | drill `spools`: `too_good` appears; no threshold was measured | held in part |
| Q4 | drill `spools` | held |
| H1 | drill `dashboard`; one row of one table | held in part |
| H2 | drill `dashboard`; not the traffic's past | held in part |
| H3 | drill `dashboard`; not the page's files | held in part |
| Y1 | drill `spools` | held |
| Y2 | drills `restless` and `satellite`; no power loss at a site | held in part |
| Y3 | drill `spools` | held |
| Y4 | drill `blocked`; the time of the first refusal was not measured | held |
| Y5 | drill `spools`; not 1,024 models | held in part |
| Y6 | drills `restless`, `rivals`, `laggard`, `lost` and `all_lost` | held |
| Y7 | drill `spools`; not the levelling off | held in part |
| Y8 | drills `quota` and `far_failover`; not new addresses | held in part |
| Y9 | drill `spools` | held |
| Y10 | drills `spools` and `clinic` | held |
| N1 | drill `clinic` | held |
| N2 | drill `clinic`: 10 and 11 wrong items of 100; no hostile archive | held in part |
| N3 | drill `clinic`; not the ageing | held in part |
| N4 | drill `learner`, with an inverted consensus | held |
| N5 | drill `clinic`: nothing is listed; the traffic was not decrypted | held in part |
| N6 | drill `learner`, with a limit that the items did not reach; not `threads` | held in part |
| K1 | drill `clinic`: steps 1, 2, 4, 5 and 7 | held in part |
| K2 | drill `clinic`: Ctrl-C and `kill -9`; no power cut | held in part |

## The repeat on the final code

Another independent check repeated a part of this one at 4f170a1, with new seeds, and again without reading the server or its clients.

**Five runs recorded 2.66 million operations and 234,241 receipts under 79 faults, and six drills were played. No promise was broken in them.** Nothing was played twice.
This does not clear OUT-3, OUT-5, OUT-7 or OUT-8, because their scenes were not played.

### The runs of the repeat

Each is `bin/crosscheck local -dir DIR -compressible` with these flags. Six cores were shared by two runs, or by a run and a drill, and the disks were in memory. "Busy" is the cores' mean use over the whole run.
The loads lasted from 54 s to 211 s. Run r5 stands in for e10, which was left out above.

| run | flags | operations | receipts | faults | longest gap | busy | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| r1 | `-rate 500 -seed 9201 -disk 2G -faults kill,long-pause,power,power-all,power-all-wipe,wipe,rollback,trap-wipe,trap-reboot,trap-deposit,cut,storm,power-storm` | 477,212 | 44,555 | 22 | 0.90 s | 81% | held |
| r2 | `-rate 300 -seed 9202 -nodes 5 -faults kill,pause,cut,wipe-reboot,rollback,trap-wipe,trap-rollback,blackout,relay,storm` | 426,509 | 35,887 | 20 | 1.06 s | 84% | held |
| r3 | `-rate 300 -seed 9203 -nodes 6 -zones 3 -faults remove-add,replace,kill,cut,trap-wipe,wipe-reboot,slow-commits` | 263,184 | 25,638 | 9 | 0.82 s | 84% | held |
| r4 | `-rate 400 -seed 9204 -restores 1 -faults kill,wipe,cut,trap-wipe,blackout,slow-commits,storm` | 377,705 | 19,498 | 9 | 0.77 s | 83% | held |
| r5 | `-rate 600 -seed 9205 -disk 3G -faults full,brim,all-full,full-by-dead,brim-by-dead,restart-full,wipe-full,saturated,all-saturated` | 1,116,051 | 108,663 | 19 | 0.71 s | 61% | held |

In r1 a node found seven files of its log and one of payloads damaged after a power cut, although nothing had been spoilt on purpose. It set them aside, and was sound 0.8 s after its start.
The checker had just rolled that disk back to a copy that it had made six seconds earlier and never synced, so we infer that the power cut took the checker's own writes.

The drills are `python test/crosscheck/drills NAME --dir DIR`, but for the two that say otherwise.

| drill | checks | verdict |
| --- | --- | --- |
| `liar` | 30 | held |
| `override` | 13 | held |
| `rivals` | 10 | held |
| `scrub` | 3 | held; the damage was found in 10.4 s |
| `storm`, from a copy with its first seeds and its reads of labels put back (see below) | 6 | held; the bystander waited 0.13 s |
| The new rule for ending generations, by a script on the drills' rig that is not in the repository | 12 | held |

The judge does not check how many sites end a generation, so that script tried [LIAR-6](bugs/LIAR-6-one-site-ages-out-the-rest.md) directly. Among eight hospitals and twelve clinics, neither one clinic nor two ended a generation, also across a kill of the leader and of all nodes, and all twenty uploads stayed listed.
`generation_held` appeared. Three clinics ended the generation, and the warning went. One site of five was held until three others were withdrawn. The only site of six that had ever uploaded went on, and with a participation of 0 time alone was enough.

### The promises that the repeat covered

They were checked in the ways, and with the limits, that the table above gives, as far as these runs and drills reach.

| by | promises |
| --- | --- |
| the judge and the probes of the runs | B1 to B10, B13, D1 to D11, D13 to D16, D20, D23, A1 to A10, A12 to A14, A16 to A19, A21 to A23, O1, O2, O6, C1 to C5, S2, S3, S7; A3 and A13 in their changed form |
| r1 | F1, F4, OP8 |
| r2 and r3 | R3, D18, D25, F7, OP2 |
| r4 | A26, F8, OP10, OP11 |
| r5 | D22, A27; D17, D19, D21 and OP4 for full and saturated disks only |
| `liar` | R4, S8, Q1, Q2 |
| `override` and `rivals` | F8, F9, G3, OP15 |
| `storm` and `scrub` | B12; M3 and M4 for payloads |

**D23 has changed.** The list says that 5% of the sites, or half of the hospitals, end a generation. One or two sites now do so only if they are half of those with live uploads. The new rule held.
The other promises were not checked again. Among them are those about slow links, starved nodes, the spool, the agent and the dashboard. Of the changes to warnings, only `generation_held` and what `liar` provokes were seen, and the retirements that an override now keeps (SEC-11) were not tried.

### Are the changed tests as strict as before?

- **The drill `storm`: its checks are, but its load is not quite.** It has the same clinics, uploads and assertions, and its flush has 75 s in place of 150 s. But the change also stopped its polling from reading labels, and replaced seeded logits by unseeded ones, and the account above mentions neither.
  With both put back it still held, so neither is what made it pass. They should be put back in the repository. That the one interpreter caused the first failure is still unproven.
- **The drill `scrub`: no, it is looser, but the old one asked for more than is promised.** Its limit rose from 60 s to 660 s, and it now spoils a finished file. The ten minutes and the six hours were already in the documents at 33f31e5, so it matches M4. It now also requires that the spoilt bytes occur only once on the disk.
  It has passed in 12 s and 10.4 s, and so within the old limit. No drill now shows that the scrub reaches a file that is still being written.
- **The probe that expects `leap`: yes.** It sends the same frame, and still requires one exact reason and that the request goes on. The reason is the one that api.md now gives. This is a change of protocol, from the final `malformed` to a refusal that is not final.
- **`test_the_consensus_is_seen_to_improve_and_then_to_fall`: yes for the figures, and no for their freshness.** The tolerance and the text of the key are the same, and both must now be right at once. The table had to be right at the first look, and now has 30 s, where the page promises a refresh every 2 s. The key's wait fell from 120 s to 30 s.
  The single look was a real race, but a wait of a few refreshes would be closer to the old test. The failure's message was lost, so "probably fixed" is the right state for TEST-4.
- **The Makefile's groups: every test still runs.** We matched the four patterns against the names of all Go tests. Each of the 24 tests that `test-go-timed` skips is in a package that its own target names, and `make test` runs all those targets. We did not run `make test`.
  One older test, `TestANodeWithAnEmptyDiskRefusesEverySiteWithAReason`, has lost the race detector, which by the Makefile's comment never covered its nodes. The new tests of floods, narrow links and open stalls also run without it. The test of TEST-5 keeps it. Tests that run alone no longer meet crowded cores, which is the intent.
- **`TestSalvageListsTheReceiptsFromBeforeADisksOwnOverride`: yes.** Its assertion, both overrides and the two receipts that salvage must list are unchanged. The set-up only decides which two nodes store the first upload, which was left to chance. It passed three times of three under the race detector; we did not run it without the fix.
  The node that it stops is node 2, which LEDGER-7's entry calls "the third node". An override at a node that lacks content is left to other tests, such as the drill `override`.

The seeds and the reads of labels have since been put back into `storm`, and it held in one more run. The dashboard's test now allows 10 s.
