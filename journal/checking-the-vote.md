# Checking the vote and the calibrations

Both checkers recompute every label that was read, bit for bit, from the documents alone. They take each receipt's calibration and
quality weights from its list, and then check the calibration against the scores that can have been due to that receipt.

## The problem

Under the first rule a list followed from the receipts alone. Now a receipt also has a calibration and quality weights. Those depend on which
scores had been recorded at the moment that it was issued, and clients cannot see that moment.

| option | verdict |
| --- | --- |
| Trust the list, and recompute only the labels | A node that lost a score in a snapshot or a restore would pass. |
| Replay the scores and the bar exactly | It needs the order of all sites' scores and uploads, which no record has. Only a probe, which does one thing at a time, can do so. |
| Work out which scores a receipt can have had, and require the fit of one of them | Chosen. The exact quality weight is left to the probe. |

A fit by the document tries 7,936 pairs for each class. The crosscheck gives each site seven sets of predictions, used in turn, and fits them all.
The lab's predictions are new for every model, so it fits about 400 of a run.

## Cost

These are from a shared 32-core machine that was busy with other work. Each workload ran for 30 s at scale 0.5.

| workload | versions recomputed | time of `logitx check` | its processor time |
| --- | --- | --- | --- |
| `headline.toml` | 60,361 | 4.0 s | 40 s |
| `lanternway.toml` | 60,716 | 4.8 s | 48 s |

## What the first runs found

Labels agreed with the cluster's from the first run. 44 torture schedules and one crosscheck of 60 faults, an override and two restores found these.

**In the system:**

- **Scores kept full disks full.** In `full-disks/3` no receipt came for 30 s. Uploads were refused, but scores went on into the ledger, and took the room that
  expiry freed. A node now refuses to score for 2 s after it found no room for a shard that it holds, and counts that site as turned away.
  Our first fix asked that no shard at all had room. With zones a node never learns that, and `zones/full-disks/6` failed in the same way.
- **A site waited twice for one silent node.** Its score waited a second for an isolated node, and its uploads then waited another second for the same node.
  On an overloaded machine the gap came to 3.03 s. The Go client's stream now looks elsewhere at once if another call has just found its node failing.
- **A leader with an overfull log dropped proposals.** The same schedule later had a gap of 3.14 s. A follower's batch had vanished a second before any fault.
  Torture keeps only 16 KiB of log, which scores soon overfill, and the leader then dropped whatever was proposed while its machine was behind: 38 times in one
  run with a log line added. Each waited 1.5 s to be proposed again. The leader now holds them until there is room. In one run each, the longest gap fell from 2.8 s to 1.4 s.

**In the checkers:**

- Both assumed that a model was not scored if the answer named another revision. But a node that was paused for 7 s answered after the model's own score had
  lapsed, and a retry after the lapse got such an answer too. The node now refuses both as `stale`. The checkers allow that a model so refused
  was scored only if more generations than the bound can have passed during that one request.
- The crosscheck miscounted the scores of generation 1.
