# The last sweep of release 0.4

Three searches are too long for `make test`: the scripts that show earlier bugs, new seeds of torture, and the planted bugs.
None had been run whole since 80eb5a67. An independent check ran them on a shared machine, first on e1fc4b99 and then on the final code.

## The final code

Everything here ran once on 98378675, in 18 minutes on 20 cores. Nothing lost a receipt or gave a wrong answer.

| what | result |
| --- | --- |
| The 152 scripts, of which 33 were [copies](#the-scripts-of-earlier-bugs) | 150 passed. ADM-12 and REC-5 showed their stated limits. |
| `make planted-bugs` | All 102 were caught. |
| `make check-upgrade`, on three nodes and in zones, and `go test ./test/compat` | Both passed. |
| Torture in virtual time: 200 seeds from 20410002000, 40 from 24100002000, 31 from 4100002100 and 30 from 410002300 | 300 passed, and seed 20410002033 failed by a wait. |
| Torture on real processes: 14 seeds from 410003000 | All passed. |

**Seed 20410002033 had a gap of 4.5 s.** All links have 60 Mbit/s. One node of three is wiped, and a second is cut off and rebooted while the first catches up.
The first was healthy only 13.5 s after its return, and receipts resumed about a second later. Why it took so long was not traced.
Three more runs passed, with gaps of 2.1 to 2.7 s. It resembles [STALL-10](bugs/STALL-10-narrow-link-that-receipts-need.md), in which every receipt needs a node behind a narrow link. It has no test of its own.

These were not run on the final code: the scripts' controls, two scripts that only print what they see, and seeds with zones or changing exchanges on real processes.
The dashboard's bugs have no scripts.

## The scripts of earlier bugs

Independent checks of earlier releases left 152 scripts, which are not in this repository. Each shows one bug on real processes.
On e1fc4b99, 129 passed as they are. ADM-12 and REC-5 showed their stated limits. The other 21 failed because of changes that were meant.

A script can also pass for no reason, since a closed cluster takes no upload. So every script that restores was run as a copy too.
All 33 copies passed.

| what has changed | scripts | what the copy does |
| --- | --- | --- |
| A restore or an override closes the cluster. | REST-1 to 12, SITE-108, REC-2, REC-6, ADM-4, LOG-2, LEAD-9, LEAD-13, L-18, L-20, L-44, L-57, L-58 | It runs `logitx open` at once, before the operator repeats anything, so sites get in as early as they did. LOG-2 first replaces its dead nodes. |
| Clients of 0.1 are refused from level 3. | AGENT-14, AGENT-20, LIB-3 | Release 0.3 founds the cluster. The old client works against the new nodes, and the upgrade is then finalized. |
| The same, and they are refused after any restore. | REST-7 | It uses the client of 0.3. **So it no longer tests the client that had the bug.** |
| An audit's table has check rows. | AGENT-7, FILE-15, FILE-16, L-13, REC-1 | It labels those rows too, with the same mistake as the rest. REC-1 draws no table, and passes `--unchecked`. |
| The authority's signature has another header. | ADM-16 | It replays the new header, with and without the request's id. |
| A proof of an impossible generation is refused. | ADM-4 | It sends the proof five times to each node, and does not wait for a success. |

## Planted bugs

Of the 81 on e1fc4b99, 80 were caught, in 43 minutes of processor time. A follower that ignores calibrations survived.
Its test compared the newest labels with the same version once that was an earlier one. Since 59fe744a a recent version is made from the newest's sums, so both had the mistake.
The comparison now also takes a version that is blended from its whole list.

No planted bug was in the log backup, a closed cluster, or sorted and resident payloads. We added 21, and four of them survived the tests that should have caught them.

| bug | why it survived | what catches it now |
| --- | --- | --- |
| The log backup goes back to an earlier incarnation. | The test's follower always had a chain, so an earlier guard stopped it. | It also starts one with another key. |
| A segment is dropped though its compaction has failed. | The test's crash brought the deleted file back. | It also stops the store cleanly. |
| Rows are adopted though they are not canonical. | The store's tests had only canonical ones. | `TestAdoptedRowsMustBeCanonical` |
| An owner answers a read from another incarnation. | No test of passed reads had two. | `TestAnOwnerAnswersNoReadFromAnotherIncarnation` |

A further one was left out. If sorting goes on through an erasure, the files still lose the erased bytes. That guard only ends their stay in memory sooner, and the test of erasures in a run does not look there.

## Torture, before the final code

| code | time | seeds | failed |
| --- | --- | --- | --- |
| e1fc4b99, or a few commits later | virtual | 92: 4100000000, 410000000, 410000200, 410000400, 10410000300, 20410000100, 20410000500, 24100000100, 24100000500, and those after each | 410000005 |
| 17a053f3 | virtual | 97: from 20410000600 and 24100000600 | 20410000606 |
| just before 98f39349 | virtual | 53: from 410000800 and 4100000800 | none |
| e1fc4b99 | real | 26: 12 from 410001000, 6 from 4100001000 and 8 from 20410001100 | 410001000 |

No rule of safety broke. Seed 410000005 is [OUT-5](bugs/OUT-5-starved-node-refuses-late.md), and shows one of its causes in every run.
Seed 410001000 had a gap of 3.1 s while other schedules shared its cores. It passed in virtual time, and three times on two cores of its own, with gaps of up to 1.6 s.
Seed 20410000606 had a gap of 3.1 s, in the scene of STALL-10: one node is wiped, while another is starved behind a link of 20 Mbit/s.
