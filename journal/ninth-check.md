# The ninth independent check

Commit 9715da8. The ids of promises are those of [the list](promise-list.md). Every node was its own process of the unchanged binary.
Four testers who had not written the code each took a part: the core with every promise, the clients, the operator's tools, and a reading of the latest changes.

**They lost no receipt that the cluster had to keep, but found 16 new bugs.** So the testers had not run dry when this work ended, and more bugs are likely, most of all in the clients.

| part | what was run | new bugs |
| --- | --- | --- |
| the core | the runs below, 43 drills, and 355 random moves on disks with no space, inodes or descriptors | four outages: STALL-14 to STALL-17 |
| the clients | six soaks with 25,600 receipts, 14 restores and 11 losses of all payloads; docs/guides/clinic.md as a new user, but for installing the unit | nine, most of them wrong answers: SITE-91 to SITE-95, and SITE-100 to SITE-103 |
| the operator's tools | the procedures of docs/troubleshooting.md with three nodes and with zones, but for the override after a power cut and "Lost uploads"; 70 overrides and 16 restores | three: OPS-6 to OPS-8 |
| the reading | the changes since 122d618; 12 runs with 111,653 receipts and about 535 faults | none |

Their leads gave four more: SITE-104 to SITE-106, and OPS-9. Further testers then attacked the fixes, and found eighteen regressions. Each was mended, or its fix taken back, as the bugs' files say.

## The runs

The flags are those of [the eighth check](eighth-check.md#every-run). The runs had five busy cores, and their disks were in memory.

| run | operations | receipts | faults | longest gap | verdict |
| --- | --- | --- | --- | --- | --- |
| disk3 (full disks, power cuts, clocks, claims, an override, a restore) | 2,323,822 | 127,374 | 46 | 0.78 s | held |
| five | 1,298,642 | 131,839 | 62 | 2.01 s | held |
| zones | 1,811,726 | 194,202 | 60 | 1.92 s | held |
| snap3 | 948,128 | 82,716 | 28 | 0.88 s | held |
| slow3 | 689,688 | 65,766 | 48 | 1.32 s | held |
| one | 40,239 | 1,673 | 6 | 0.20 s | held |
| over3 (without `trim`) | 104,552 | 2,553 | 4 | | held |
| out3 | 39,938 | 1,054 | 3 | | **OUT-3** |
| zones5 (ten nodes, five zones, on two cores) | 910,591 | 116,068 | 19 | 4.42 s after one reboot | safety held; **the 3 s was missed** |
| zones5b (only that fault, on five cores) | 191,474 | 12,188 | 7 | 0.76 s | held |

In zones5, a voter that had rebooted beside a dead node was sound only after 4.2 s. That was not traced. zones5b had less data, so it does not show that the cores were the cause.

## Each promise

"The judge" is that of `test/crosscheck/`. "Partly" means that what was checked held, and the rest was not checked. The README's other known issues were not provoked, so "held" clears none of them.

| id | how | result |
| --- | --- | --- |
| B1, B3 to B7, B9, B10, B13 | the judge; random faults; reload.py | held |
| B2 | the judge, with dropped and torn writes, held; `known.py marker` | **broken: KNOWN-B5** |
| B8 | out3; aimed faults | **broken: OUT-3; STALL-14 to STALL-17** |
| B11 | `outback`, `far_failover`, `wiretap`; not 250 sites for hours | partly |
| B12 | `storm` | held |
| B14 | `wiretap`; not at full size | partly |
| R1, R2, R5, K1, OP18, H1 to H3 | | not checked |
| R3 | one, three and five nodes; three and five zones | held, but for the breaks named here |
| R4 | `liar` held; `known.py liar` (AUROC 0.906 to 0.787) | **broken: LIAR-1** |
| D1, F1 | power cuts, mayhem, `bad_syncs`, logsync.py, random faults | held; a restored marker is KNOWN-B5 |
| D2 to D9, D11, D20 | the judge, also with twins and snapshots | held |
| D10 | the judge, with clocks that jump (disk3) | held |
| D12, A24 | `lost`, `all_lost`, `bad_reads`, `outback` | held |
| D13 | timed requests in every run (at most 2.91 s); OUT-5's extreme not provoked | held |
| D14 | single faults held; not under overload (KNOWN-A10) | **broken: STALL-14, STALL-17;** missed once in zones5 |
| D15 | the traps; deposit.py; elections.py | held |
| D16 | health after every fault, and after every round of random faults; LEDGER-20's evicted pages not provoked | held |
| D17 | slow3 held; aimed faults | **broken: STALL-16, STALL-14** |
| D18 | zones held; aimed faults | **broken: STALL-17** |
| D19 | slow3 | partly |
| D21, D22 | one saturated disk (slow3); no overload, nor all disks saturated | not checked |
| D23, A3, A13, OP13 | `known.py changed`; their present forms held in the judge, `quota` and `erasure` | **broken: RULE-20** |
| D24 | `blocked` | held |
| D25, F7 | remove-add and replace (five, zones); mayhem-members (zones5); `members`, `joining` | held |
| D26 | lost, old and rotten folders (five, zones, snap3); random faults; `long_lists` | held |
| A1, A2, A4 to A9, A12, A14, A18, A19, A21 to A23 | the judge and its probes; `quota`; reload.py | held |
| A10, A11, A15 to A17 | the probes; `chores`, `spools`, reload.py | partly |
| A20 | `long_lists` | held |
| A25, A28 | `upkeep` | A28 held; A25 partly |
| A26, OP10, OP11 | disk3, over3; `restored`, `restless`, `cut_off` | held; KNOWN-B12 not provoked |
| A27, OP7 | disk3; `full`, `squatter`; random faults | held |
| A29, S6 | `flood` | held; KNOWN-S4 and OUT-11 not provoked |
| O1 | every answer; `rounds` | partly |
| O2, S2, S3, S7 | the judge; `late`, `rotated`, `moved` | held; SEC-5 not provoked |
| O3 | `late`, `imports` | held |
| O4 | `status` was answered in all four outages; not `activity` | partly |
| O5, OP1, OP4, OP5, OP14, OP16, OP17, G5, S4, S5 | only as far as the runs and `chores` and `upkeep` touch them | partly at most |
| O6 | `rounds` | partly |
| C1 to C5 | labels recomputed bit for bit, and models fitted again | held |
| F2, OP8 | restarts and wipes, also beside a dead node | held |
| F3 | three nodes (disk3) and five zones | held; its 1 to 2 s was missed in zones5 |
| F4 | `trap-deposit`; deposit.py | held |
| F5 | `marker`; random faults | held |
| F6 | mayhem ended in health; aimed faults | **broken: STALL-14, STALL-15** |
| F8 | over3, disk3, the drills with overrides; the dry run's count not compared | partly |
| F9 | `rivals`, `laggard`, `enemies` | held; SEC-12 not provoked |
| G1, G3, OP15 | `fork`, `override`, `differ`, `undecided` | held |
| G2 | `flipped`, `flipped_read`; not the archive, nor KNOWN-C1 | partly |
| G4 | no false alarm in any run; elections.py | held |
| M1, M2, M5 | rot, torn sectors, `bad_reads`, `upkeep`, paysync.py; no false damage in random faults | held |
| M3, M4 | `scrub`; payloads only | partly |
| OP2, OP12 | `rounds`, `chores` | held |
| OP3 | three kinds of claim inflicted, with three nodes only (disk3) | held |
| OP6 | disk3, `full` and `squatter` held; aimed faults; STORE-6 and STORE-9 not provoked | **broken: STALL-15** |
| OP9 | saved labels no longer exist | nothing to check |
| S1, S8, Q3, Y5, Y7, Y8, N6 | `clinic`, `wiretap`, `liar`, `spools`, `moved`, `far_failover`, `learner` | partly |
| Q1, Q2 | `liar`; crude faults only (RULE-2 not provoked) | held |
| S9, Q4, Y1, Y3, Y9, Y10 | `spools` | held |
| Y2, Y6, K2 | `outback`, `restless`, `clinic` | held |
| Y4 | `blocked` | held |
| N1 to N5 | `clinic`, `learner`, `wiretap` | held |

## The repeat after the last fixes

We ran the independent checker's runs, scripts and drills again at a5a4e64, which has the last change to the commands and the clients, with seeds from 10501. Each had two to four cores, and several drills shared theirs.
Of 63, 56 held, and none broke a rule of safety outside the known issues. The table above is from before the fixes, and was not worked through again.

- All 43 drills held, as did the four scripts of the eighth check's bugs and both runs of `reload.py`.
- Seven runs held: zones, snap3, snapz, members5, members9, long3 and over3. Their longest gap was 1.85 s, and their slowest refusal 2.59 s.
- **Three runs broke the limit of 3 s, in one scene each.** In disk3 and slow3 a rebooted node refused for 3.1 and 3.2 s, which is the new bug STALL-18. In five, eleven shards waited 4.64 s, which was not traced (LOAD-3). None was played again.
- The four cases of known issues were still broken: OUT-3, KNOWN-B5, RULE-20 and LIAR-1.

## Torture and the other checks

Every batch is reported, and no seed was played again in order to pass. Other cores of the machine were busy throughout.

| commit | seeds | at once | result |
| --- | --- | --- | --- |
| 9715da8 | 200 from 770100001 | 4, on six cores | all passed |
| 75960ad | 260 from 770200001 | 5, on seven cores | 257 passed |
| 75960ad | 70 with zones from 1770200001 | 6, on ten cores | 62 passed |

The server has not changed since 75960ad. **No seed broke a rule of safety, but eleven broke a limit of time.** A first start of the last batch was stopped after half a minute, before any seed had ended, to free its cores.

- Seeds 770200029, 770200037 and 770200123 had gaps of 3.1, 4.5 and 4.5 s. In each, every receipt needed a node whose link was throttled, as in STALL-10.
- Seeds 1770200003, 32, 36, 67, 69 and 70 had gaps of 3.1 to 5.5 s. In 1770200006, 38 and 70, which were all of that batch's seeds that hand over beside a zone that is cut off, reads at a cut-off node waited up to 7.9 s.
  These were not traced. The lab noted that the machine had held its clients up for 0.3 to 0.9 s at a time, which is the overload of KNOWN-A10 and OUT-5.
- To see whether the latest fixes were to blame, 1770200006 and 1770200038 were played once at 9715da8 and once at 75960ad, each alone on six cores. All four passed, in about half of the time or less. That does not clear the first failures.

All 59 planted bugs were caught at 9715da8, and were not planted again afterwards. At 84ed2e4 an independent tester ran `make demo` and "Try it" from a fresh clone, and both worked as written.

`test_sites_with_no_code_end_up_with_better_models` failed once, on three cores that other work was using. Its log shows that the agent's first step came after 34 s in place of 5 s, and its 240 s ran out.
It then passed three times on this code, in 231 to 234 s, and three times at 9715da8, in 161 to 240 s. Two failures in an earlier run of the agent's tests were never identified, since that run was stopped. Later runs passed.

## Leads that nobody followed

- A power cut of all nodes while one link is down may never finish its roll call. This is from a reading.
- `backup --allow-missing` failed once when all holders of a shard were down.
- With expired certificates for the peers, `doctor` once said that all nodes served, while `status` said that they did not.
- `node replace` at the same address begins with a real addition, which could add a removed name again after a stale status. This is from a reading.
- A node's ancestry grows by 24 bytes for each term, and is encoded again whenever entries are applied.
- While many shards are unavailable, the agent also drops the labels of healthy ones that it had no time to fetch, and so may learn from few.
- The counts by which a stuck leader resigns add up under links that flap.
- An export that was forced onto a slow node sometimes crawled at 55 kB/s.
