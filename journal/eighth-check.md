# The eighth independent check

Commit 122d618. The ids of promises are those of [the list](promise-list.md). Every node was its own process of the unchanged binary.
Unlike the earlier checkers, this one also read the ledger, the fence and the stores, and aimed faults at what it saw there.
It used `test/crosscheck/`, with new scenes, and a few scripts on the drills' rig.

**14 runs recorded 9.8 million operations and 751,243 receipts under 354 faults, and 43 drills were played.** In those runs no receipt was lost or doubled, and no version, list, label or score was wrong, beyond what an override or a restore gives up.
**Aimed faults found four new bugs, and two of them lose receipts.**

## Broken promises

### New

| bug | promises | what happened | repeats | controls |
| --- | --- | --- | --- | --- |
| 1. The log trusts a record whose sync had failed | B2, D1, D16, F1, OP3 | The storage under two nodes failed writes for a moment. They stopped, restarted, and took the failed record from the page cache. With the third node down they gave 50 receipts. After an orderly reboot both logs were "damaged", the cluster needed an override, and all 50 were gone. | 4 of 4 | held with no error (2), and with the cache emptied before the restart (2) |
| 2. A deposited marker is accepted for an old disk | F4, D15, B2, B4, D5 | A node got SIGUSR2 with no reboot. Its disk was restored, and it was started once with no network. At its next start it got the deposit back, and served with a lagging node. Version 11 fell to 1, ten receipts were gone, and one id was given twice. | 5 of 5 | held without the extra start (2), and with a real reboot (1) |
| 3. A failed sync of payloads keeps a node from starting | D16, F6, M5 | After the same passing error under a file of payloads, two nodes could not read that file until it was mounted anew, and the cluster stayed down. This may depend on the kernel, which was Linux 7.3 with ext4. | 3 of 3 | held with no error (1), and with a new mount (1) |
| 4. A node that missed 256 elections is called diverged | G4, D15, D16 | A node with a good disk was down while the leader was restarted 262 times. It stopped for good, and the cluster began a new history. docs/design/agreement.md admits this, but the known issues do not. | 2 of 2 | held with 20 elections (1) |

```sh
sudo unshare -nm sh -c 'ip link set lo up; .venv/bin/python logsync.py DIR bug'   # 1; controls: no-error, remounted
sudo unshare -n  sh -c 'ip link set lo up; .venv/bin/python deposit.py DIR bug'   # 2; controls: one-start, rebooted
sudo unshare -nm sh -c 'ip link set lo up; .venv/bin/python paysync.py DIR bug'   # 3; controls: no-error, remounted
.venv/bin/python elections.py DIR 262                                            # 4; control: 20
```

The scripts are in `test/crosscheck/cases`. The four bugs are LEDGER-17, LEDGER-16, LEDGER-20 and LEDGER-18 in [the index](bugs/README.md).

### Known, and still broken

| promises | issue | what happened | command |
| --- | --- | --- | --- |
| B8 | OUT-3 | After a power cut beside a dead node, the running majority refused everything. | run out3 |
| B2 | KNOWN-B5 | One node was restored with its marker, and a receipt was gone. | `known.py DIR marker` |
| A3, A13, OP13, D23 | RULE-20 | `stale` came before `withdrawn`; a plain withdrawal had not released content after 20 s; one site of twenty ended no generation. | `known.py DIR changed` |
| R4 | LIAR-1 | One clinic took a class that one hospital knows from an AUROC of 0.906 to 0.787. | `known.py DIR liar` |

The kinds of fault behind OUT-4, OUT-5, OUT-9, KNOWN-A9, KNOWN-C1, KNOWN-S4, SEC-5, SEC-12 and STORE-6 were played (runs slow3 and disk3; drills `far_failover`, `flipped`, `flood`, `moved`, `enemies` and `full`), and broke no rule there.
Those drills allow what has no fix, so this clears none of them. The README's other known issues were not provoked.

## What is new in the checker

- **Trimmed logs and snapshots.** At the usual rates snapshots are rare: only three of the eleven nodes of the runs five and zones ever took one. `trim` first fills the log with large commands, past the 96 MB at which it is trimmed. `snapshot`, `snapshot-kill` and `snapshot-sender` leave a minority so far behind that it needs one, and kill either end or cut its power meanwhile.
- **`-twins`** gives many uploads, of any site, shard and revision, the same content.
- **`mayhem`** makes 50 random moves without waiting: kills, power cuts, SIGTERM, SIGUSR2 with and without a reboot, pauses, cuts, and for a minority wipes and old copies of disks or folders. **`mayhem-members`** removes a node and adds one in the midst of that.
- **`term`, `crash-loop`, `wipe-loop`, `resets` and `ring`** are plain stops, nodes that ask for readmission again and again, reset connections, and random one-way cuts. All are held to the 3 s.
- **`reload.py`** sends sites' and administrators' requests of most kinds at random, while nodes are wiped and load snapshots. It has a checker of its own: retries get their receipt, no id or number has two meanings, no version falls, and a loaded node answers as the others do.
- **Real write errors,** from a thin pool under ext4. Injected errors leave the pages dirty, and so cannot show bugs 1 and 3.

## Every run

Each is `bin/crosscheck local -dir DIR` with these flags. They had two or three busy cores each, and their disks were in memory.

| run | flags | operations | receipts | faults | longest gap | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| five | `-compressible -rate 150 -seed 10101 -nodes 5` | 984,739 | 83,652 | 62 | 1.04 s | held |
| zones | `-compressible -rate 150 -seed 10102 -nodes 6 -zones 3` | 1,158,822 | 97,867 | 60 | 0.98 s | held |
| snap3 | `-twins -compressible -rate 300 -seed 10103 -disk 3G -faults trim,snapshot,snapshot-kill,snapshot-sender,term,crash-loop,wipe-loop,resets,ring,mayhem,mayhem,power-all-wipe,lose-state,trap-rollback,relay` | 783,288 | 65,710 | 28 | 0.73 s | held |
| snapz | `-twins -compressible -rate 200 -seed 10104 -nodes 6 -zones 3 -disk 3G -faults trim,snapshot,snapshot-sender,term,crash-loop,resets,ring,mayhem,mayhem,power-all-wipe,remove-add,remove-add,replace,relay` | 1,200,099 | 116,361 | 22 | 0.29 s | held |
| members5 | `-twins -compressible -rate 150 -seed 10105 -nodes 5 -disk 3G -faults trim,mayhem-members,mayhem-members,mayhem-members,mayhem,ring,wipe-loop,trap-deposit,torn-all,snapshot-sender` | 818,873 | 59,588 | 25 | 0.61 s | held |
| members9 | `-compressible -rate 100 -seed 10106 -nodes 9 -zones 3 -disk 3G -faults mayhem-members,mayhem-members,mayhem-members,mayhem-members,power-all-wipe,relay` | 659,045 | 67,468 | 16 | 0.54 s | held |
| disk3 | `-compressible -rate 400 -seed 10107 -disk 3G -restores 1 -faults clean-reboot,clean-reboot-by-dead,trap-deposit,power,power-all,power-storm,torn-all,full,all-full,full-by-dead,wipe-full,claims-wiped,claims-payloads,claims-hung,clock-jumps,clock-kill` | 2,250,630 | 121,169 | 46 | 0.76 s | one line failed, by the checker's fault |
| torn3 | `-compressible -rate 400 -seed 10107 -disk 3G -faults trap-deposit,torn-all,trap-deposit,torn-all` | 266,799 | 25,141 | 14 | 1.58 s | held |
| slow3 | `-compressible -rate 200 -seed 10108 -disk 3G -faults narrow,large-lost,starved,sluggish,saturated,narrow-by-dead,large-then-cut,starved-then-cut,reboot-by-starved,reboot-by-large,stutter,chase` | 716,388 | 67,462 | 48 | 1.20 s | held |
| over3 | `-twins -compressible -rate 400 -seed 10110 -faults trim,override-leader,override-follower` | 447,992 | 19,355 | 5 | 0.15 s | held |
| long3b | `-seed 10109 -compressible -rate 200 -sites 1400 -shards 2 -items 20 -generation 40s -faults lose-state,old-state,rot-state,kill,cut,long-pause,pause,blackout,trap-wipe,lose-payloads` | 411,186 | 19,316 | 13 | 0.88 s | held |
| big3 | `-rate 4 -seed 10112 -sites 24 -shards 8 -classes 8 -items 60000 -faults kill,wipe-reboot,cut,trap-wipe` | 42,628 | 3,828 | 6 | 0.71 s | failed by our choice of size |
| one | `-rate 400 -seed 10113 -nodes 1 -disk 2G -faults power-all,torn-all,power-all,blackout` | 69,465 | 3,124 | 6 | 0.21 s | held |
| out3 | `-rate 100 -seed 10111 -faults power-by-dead` | 31,808 | 1,202 | 3 | 0.80 s | **OUT-3** |

- **disk3:** `trap-deposit` had restored node2 from a copy that the checker never synced, and 33 s later `torn-all` tore 20,685 of that copy's sectors, by all appearances; the other cuts caught 11 at most. Copies are now synced, and torn3 plays those two faults again.
- **big3:** the load asked for the labels of three shards at once, which at this size is above the limit of one request. The judge counted those refusals under three rules.
- A first run with long lists (`-rate 700 -sites 2500`, with `trim`) overloaded its two cores, and was stopped unjudged.

`reload.py DIR 1 80` and `reload.py DIR 2 120 --zones` held, with 440 receipts, 37 snapshots and 616 comparisons.

The drills are `.venv/bin/python test/crosscheck/drills NAME --dir DIR`, without zones but for `blocked`. These held: `lost`, `all_lost`, `fork`, `override`, `quota`, `chores`, `spools`, `upkeep`, `blocked`, `flipped`, `flipped_read`, `scrub`, `bad_reads`, `wiretap`, `squatter`, `clinic`, `far_failover`, `learner`, `liar`, `restless`, `rivals`, `laggard`, `cut_off`, `waiting`, `rotated`, `enemies`, `joining`, `members`, `restored`, `differ`, `undecided`, `late`, `imports`, `erasure`, `long_lists`, `moved`, `bad_syncs`, `rounds`, `outback`, `flood`, `storm`, `marker`, `full`.

- `full` held ten checks, and was stopped by our limit of 240 s during its last, `verify`. It held when it was played again on five cores.
- `marker` failed at first by our mistake: its file systems had been shut down and could not be mounted anew, it seems because another mount namespace held them. It held in a namespace of its own.
- `dashboard` (no browser) and `satellite` were not played.

## Each promise

"The judge" is that of all runs above, with their probes. "Partly" means that what was checked held, and that the rest was not checked. The drills have the limits that the fifth to seventh checks give them.

| id | how it was checked | result |
| --- | --- | --- |
| B1, B3, B5 to B7, B9, B10, B13 | the judge; `reload.py` | held |
| B2 | the judge, with dropped and torn writes; the scripts | **broken: bugs 1 and 2, KNOWN-B5** |
| B4, D5 | the judge; `reload.py`; `deposit.py` | **broken: bug 2** |
| B8 | requests to the majority during each fault | **broken: OUT-3,** and through bugs 1 and 3 |
| B11 | drills `outback`, `far_failover` and `wiretap`; not 250 sites away for hours | partly |
| B12 | drill `storm` | held |
| B14 | drill `wiretap`; not at full size | partly |
| R1, R2, R5, K1, OP18 | | not checked |
| R3, D18 | one, three and five nodes; six and nine in three zones; not five zones | held |
| R4 | drill `liar` held; `known.py` | **broken: LIAR-1** |
| D1, F1 | power cuts, mayhem, drill `bad_syncs`; `logsync.py` | **broken: bug 1** |
| D2 to D4, D6 to D9, D11, D20 | the judge, also with twins and snapshots | held |
| D10 | the judge, with wall clocks that jump (disk3) | held |
| D12, A24 | drills `lost`, `all_lost`, `bad_reads` and `outback` | held |
| D13, D14, D17 | timed requests in every run; slow nodes in slow3, with three nodes only; not under overload | held |
| D15 | the traps held; `deposit.py`, `elections.py` | **broken: bugs 2 and 4** |
| D16 | health after each fault held; the scripts | **broken: bugs 1, 3 and 4** |
| D19, D21 | status beside a slow minority, and the overload of slow disks and links (slow3) | partly |
| D22, A27 | saturated and full disks under load (slow3, disk3); not all saturated at once | partly |
| D23, A3, A13, OP13 | `known.py`. Their changed forms held in the judge and in drills `erasure` and `full` | **broken: RULE-20** |
| D24, Y4 | drill `blocked` | held |
| D25, F7 | changes of nodes under load and in mayhem (five, zones, snapz, members5, members9); drills `members`, `joining` and `moved` | held |
| D26 | folders lost, old or rotten, also with trimmed logs, and with about 1,290 live receipts on two shards (long3b); no list is known to have reached 1,024 | partly |
| A1, A2, A4 to A10, A14, A18, A19, A21 to A23 | the judge; steps in drill `rounds` | held |
| A11, O4, O5, OP5, OP14, OP17, S5 | drill `chores`; the traps | held |
| A12 | a probe; drill `quota` | held |
| A15, S4 | drill `chores` | partly |
| A16, OP1, OP4 | the judge and the runs' set-up | partly |
| A17 | the judge; drill `moved` | held |
| A20 | drill `long_lists` | held |
| A25, A28, OP16, G5 | drill `upkeep` | A28 held; the others partly |
| A26, OP10, OP11 | overrides under load (over3), a restore (disk3); drills `restored`, `restless` and `cut_off` | held |
| A29, S6 | drill `flood` | held |
| O1 | every answer; 1,500 wrong requests in drill `rounds` | partly |
| O2, S2, S3, S7 | the judge; drills `late`, `rotated` and `moved` | held, but see SEC-5 |
| O3 | drills `late` and `imports` | held |
| O6 | drill `rounds`: enrolments and revocations | partly |
| C1 to C5 | labels recomputed bit for bit, and models fitted again | held |
| F2, F3, OP8 | restarts, clean reboots and wipes, also beside a dead node | held |
| F4 | `trap-deposit` held; `deposit.py` | **broken: bug 2** |
| F5 | drill `marker` | held |
| F6 | mayhem always ended in health; `paysync.py` | **broken: bug 3** |
| F8 | over3, and the drills with overrides; the dry run's count was not compared | partly |
| F9 | drills `rivals`, `laggard` and `enemies` | held |
| G1, G3, OP15 | drills `fork`, `override`, `differ` and `undecided` | held |
| G2 | drills `flipped` and `flipped_read`; the state, and not the archive | partly |
| G4 | no run met a false alarm; `elections.py` | **broken: bug 4** |
| M1, M2 | bits flipped and folders deleted; drills `bad_reads` and `upkeep` | held |
| M3, M4 | drill `scrub`; payloads only | partly |
| M5 | torn sectors held (members5, one, torn3); `paysync.py` | **broken: bug 3,** for a write that failed |
| OP2, OP12 | drills `rounds` and `chores` | held |
| OP3 | three kinds of claim inflicted with three nodes held (disk3); `logsync.py` | **broken: bug 1** |
| OP6, OP7 | disk3; drills `full` and `squatter` | held |
| OP9 | saved labels no longer exist | nothing to check |
| S1 | drills `clinic` and `wiretap` | partly |
| S8 | drill `liar`; crude liars only | partly |
| Q1, Q2 | drill `liar` | held |
| S9, Q4, Y1, Y3, Y9, Y10 | drill `spools` | held |
| Q3, Y5, Y7 | drill `spools` | partly |
| H1 to H3 | | not checked |
| Y2, Y6, K2 | drills `outback`, `restless` and `clinic` | held |
| Y8 | drills `moved`, `far_failover` and `quota` | partly |
| N1 to N5 | drills `clinic`, `learner` and `wiretap` | held |
| N6 | drill `learner`; not `threads` | partly |

## The repeat after the last fixes

The runs, scripts and drills were repeated at cca28d7, which has the last change to the server and the clients, with seeds from 10301. Each had one to four cores, and several drills shared theirs. Of 63, 58 held.

- The scripts of the four new bugs held, and so did all 43 drills and both runs of `reload.py`.
- Nine runs held: five, zones, snap3, snapz, members5, members9, slow3, long3 and over3. Their longest gap was 2.10 s, and their slowest refusal 2.55 s.
- The four cases of known issues were still broken: OUT-3, KNOWN-B5, RULE-20 and LIAR-1.
- **disk3 was not judged.** It had played all its faults and was in its final override when our limit of 760 s ended it. So on this code, full disks and power cuts together were checked only by the drills.

No batch of new torture seeds has been run on this code. Six planted bugs, those about markers and holders, were planted again, and all were caught.
