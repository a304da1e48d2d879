# The later checks of level 3

Two more independent checks followed [the first](check-of-level-3.md). Both used the programs unchanged.

## Recovery and a site's files, on 92dcf004

It lost all disks under load five times and recovered by the guide. It also made two overrides, and took one agent through a restore. No confirmed act was undone, no version number had two contents, and every active site's newest receipts were listed at the end. Lost receipts were not matched one by one with their replacements.

It gave the reader about 85 generated DICOM files and 70 WFDB records, and sent 12 of those forms through the agent. It also tried 10 behaviours of a portal, 5 answers of a proxy, 3 locales, 17 kinds of litter among the items, 93 variants of two tables, and 6 kinds of audit table.

| find | outcome |
| --- | --- |
| Swapped or inverted columns of cases replaced a good model. One class fell from an AUROC of 0.96 to 0.08. | Fixed with [AGENT-100](bugs/AGENT-100-labels-that-slip.md), which leaves a limit. |
| A version fell after a restore from a log backup whose job was behind. | Fixed at level 3: [REST-60](bugs/REST-60-version-falls-at-a-restore.md). |
| An inverted aVR was read upright. | Fixed: [FILE-122](bugs/FILE-122-sign-of-a-lead.md). |
| The advice for a missing lead made lead I stand for four others. | Fixed: [FILE-123](bugs/FILE-123-one-lead-for-another.md). |
| A signed DICOM image was read as 0.5 to 1. | Fixed: [FILE-124](bugs/FILE-124-unused-sign-bit.md), which leaves a limit. |

Its smaller finds include [FILE-125](bugs/FILE-125-cut-last-row.md), [FILE-126](bugs/FILE-126-uncounted-frames.md) and [FILE-127](bugs/FILE-127-short-tail-of-zeros.md), some unclear messages, six gaps in the guides, and a sorted audit table whose slip was taken (L-13). It did not try any of the fixes.

**Not tried:** systemd, packages, zones, `--new-authority`, a damaged backup folder, proxies that inspect TLS, single-label exchanges, `--copies`, a liar beside a wrong audit, and wrong validation labels in the contest.

## The new store, clients and agent, on 91a8ab19

It found no promise broken. Some runs were on 2fd7d0c6. Only one run of the watched folder, and the repeat of its one find, were on 4d1bfdbb.

That find was that `status` advised approving a candidate which withdrawn sites had taught, and then stopped warning. It showed in three runs of three. [The fix](approval-and-the-record.md#after-a-withdrawal) held when the check was repeated.

| subject | runs | what they held |
| --- | --- | --- |
| A store larger than memory | 5 | 137,084 receipts with repeats, 8,848 reads, 18 kills, 8 kills of all nodes, 11 wipes, 5 pauses, 700 corruptions and 22 erased sites |
| From 0.3, back, forward, finalized and restored | 3 | 27 rolling restarts, 6 wipes, about 27,100 receipts and 8,500 reads |
| Three processes on one spool | 3 | 112 kills, 153 forks, 7 kills of nodes and 12,078 receipts |
| Shapes and extreme values | 1 | 15 shapes, 2,880 uploads in two forms, 3 wipes and a restore |
| Restores among other changes | 3, and 3 that a wrong query made void | 28 restores, 72 receipts, 833 newest reads and 903 earlier versions |
| `bench` on three and five nodes | 3 | 107,413 uploads, 23 faults of nodes and 22,837 recomputed versions |
| `torture` with new seeds | 22 | The limit on gaps was off, since the cores were overloaded. One gap was 3.1 s. |
| A watched folder | 2 | 1,200 files and 19 kills, with one row for each file |

It also ran an agent with approval, and agents, students and readers of both releases after a restore. It did not show that a fault fell inside a sort, and did not search memory for erased bytes.

**Not tried:** power cuts with an erasure, an override or a log backup with Python clients, zones with a store larger than memory, slow links, single-label agents, ECG or DICOM in `predict`, a full disk, and `GET X/receipts` beyond the agent's use of it.

## Random schedules

On 4d1bfdbb, 60 schedules in virtual time passed, with new seeds from 20270110001 onwards.

## CI on a busy host

CI ran at half of its usual speed on 44b48089, while the host took about a sixth of the processor time. We ended it after twenty minutes. Three tests had failed, all of which had passed in the two runs before.

| test | in that run | just afterwards |
| --- | --- | --- |
| `TestOpenStallOfAnElectionAmongStarvedNodes`, with a ceiling of 6 s | 9.23 s | 8.17, 7.30, 7.40, 8.77 and 7.00 s |
| `TestOpenStallOfAPowerCutAmongStarvedNodes` | 7.69 s | 3.52 and 4.60 s |
| `TestExchangesChangeWhileNodesFailUnderLoad`, seed 11000000001 | 483 uploads unanswered, and a gap of 42 s | passed once |

Beside the last three runs of the first test, 92dcf004 took 3.00 and 4.80 s. **So that is a regression, which shows only on a busy host.** It has not been traced, and no limit was changed.
