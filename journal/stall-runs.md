# The last runs of the seeds and workloads that stalled

These are all the runs of the code at df0b05f. Their number was fixed beforehand, and none was repeated. Six ran at once on nine cores that ran nothing else, with the data in memory.
A gap is `longest_gap_s`, and its limit is 3 s. No run broke any other rule.

| torture seed | passed | the longest gap of each run, in s |
| --- | --- | --- |
| 220106007 | 16 of 16 | 1.22, 1.13, 1.10, 1.06, 1.41, 1.26, 1.41, 1.66, 0.99, 1.02, 1.10, 1.31, 1.13, 1.13, 1.16, 0.96 |
| 220106606 | 16 of 16 | 1.54, 1.31, 1.49, 1.85, 1.64, 1.50, 1.47, 1.76, 1.36, 1.92, 1.53, 1.70, 1.72, 1.79, 1.58, 1.80 |
| 330108601 | 15 of 16 | 2.28, 2.71, 1.36, 2.07, 1.62, 2.91, **3.42**, 1.74, 1.75, 1.39, 2.89, 1.62, 2.91, 2.61, 1.91, 2.88 |
| 330109013 | 16 of 16 | 1.82, 1.94, 2.21, 1.94, 2.25, 2.19, 2.09, 2.14, 2.24, 2.04, 2.00, 1.81, 2.43, 1.30, 1.93, 1.90 |
| 330109104 | 16 of 16 | 1.87, 1.85, 1.74, 1.78, 1.79, 1.88, 1.94, 1.69, 1.94, 2.03, 1.71, 1.67, 1.85, 1.64, 1.71, 1.86 |
| 6100170 | 16 of 16 | 1.81, 2.21, 1.62, 1.70, 2.39, 1.58, 1.59, 1.55, 1.63, 1.64, 1.57, 2.10, 1.58, 1.58, 1.70, 1.80 |
| 940041 | 16 of 16 | 1.62, 1.79, 2.50, 2.69, 1.53, 1.41, 1.45, 1.47, 1.91, 1.92, 1.74, 1.55, 1.66, 1.89, 1.46, 1.61 |
| 550100018 | 14 of 16 | **3.31**, 2.94, 3.00, 2.19, 2.58, **3.65**, 2.21, 2.37, 1.91, 1.86, 1.93, 2.41, 1.95, 2.40, 2.28, 2.11 |

| workload | the longest gap with each of the seeds 3101 to 3105, in s |
| --- | --- |
| `silent-leader.toml` | 2.77, 2.17, 2.40, 2.81, 2.48 |
| `frozen.toml` | 2.65, 2.62, 2.65, 2.58, 2.67 |

The records show where the three long waits went. The third run of 550100018 only just passed, with 2.998 s.

- **330108601, 3.42 s** ([STALL-7](bugs/STALL-7-repeated-proposals.md)). All five links were narrow, and the site's upload had waited 1 s when the leader lost power. The site had a new node 0.5 s later.
  Receipts then came in rounds of 0.4 to 0.9 s, and that upload was in the third.
- **550100018, 3.31 and 3.65 s** ([STALL-11](bugs/STALL-11-starved-majority.md)). All five nodes were starved and two were away, so every receipt needed the other three.
  The site's score took 1.8 and 1.3 s, and the upload that had to follow it 1.5 and 2.3 s.

## Runs on the way there

| code | seed | longest gaps in s |
| --- | --- | --- |
| before the inspector's short rounds | 550100018 | 1.8, 1.9, 1.9, 2.0, 2.1, 2.1, 2.1, 2.2, 2.4 |
| the same | 6100170 | 1.6, 1.6, 1.7, 1.8, 1.9, 2.0, 2.2, 2.8, **3.1**; in the run with 2.8, the labels of 32 shards also took over 20 s |
| with them | 6100170 | 1.6 in all six |
| the same | 330109013 | 1.9, 2.0, 2.0, 2.0, 2.1, 2.3 |

So 550100018 had longer gaps in its last runs than in these. Those ran beside other seeds and the workloads, and these mostly beside copies of themselves. We have not shown that this is the reason.

## The later runs

These are all the runs of the two seeds since 122d618. Up to four ran at once on seven cores, with the data in memory, and none was repeated because it failed.
The machine's other cores were busy. Load that had taken 1.2 s to prepare took up to 2.8 s, and torture's own process was held up for 0.1 to 1.4 s at a time. Compare only rows that ran side by side.

| code | seed | the longest gap of each run, in s |
| --- | --- | --- |
| 122d618 | 330108601 | 2.88, 2.48, 2.26, **3.15**, 2.18, **3.22**, 1.53, 1.35, 1.62, 1.72, 1.43, 2.68, 1.76, 2.58, 1.92, 2.46 |
| the same, with lines of tracing | 330108601 | **3.07**, **4.94**, 2.62, 2.92 |
| trials of [STALL-7](bugs/STALL-7-repeated-proposals.md)'s fix | 330108601 | 1.64, 1.91, 1.39, 2.07, 1.43, 1.65; with the leader's half left out, 2.26, 2.16 |
| a615c55, 16 runs fixed beforehand | 330108601 | 2.23, 1.66, 1.28, 1.98, 1.43, 1.42, 1.41, 1.40, 1.47, 1.94, 1.61, 1.68, 1.28, 1.44, 1.33, 1.64 |
| 122d618; the first four beside an install | 550100018 | **3.18**, **4.20**, 2.93, **3.87**, 2.48, 2.40, 2.83, 2.59, 2.01, 2.69, 2.14, 2.50, 2.10, 1.86, 2.20, 2.40 |
| trials of the fixes; four with a profiler, and four with tracing | 550100018 | **3.20**, 2.40, **3.08**, **3.30**; **4.23**, **4.52**, **4.15**, **4.92**; **3.38**, **4.35**, **5.23**, **5.63** |
| side by side: the fixes; with one barrier less for a score | 550100018 | **5.05**, **4.57**; **4.28**, 2.98 |
| side by side: the fixes; 122d618 | 550100018 | **3.39**, **3.17**, 2.70, 2.91; 2.80, **3.19**, 2.98, 2.58 |
| side by side: the fixes; with the leader's half left out | 550100018 | **5.01**, **3.30**, **4.99**, **3.95**; **3.49**, **4.71**, **3.82**, **4.55** |
| a615c55, 15 runs fixed beforehand | 550100018 | **4.62**, **4.26**, **4.68**, 2.35, 2.08, 2.02, 2.61, **3.08**, **4.05**, 2.81, **3.71**, **3.12**, **4.03**, **3.40**, 2.78 |
| 122d618, 5 runs beside those | 550100018 | **4.43**, 2.52, **3.17**, **3.90**, **62** |

So 330108601 passed 16 runs of 16, and 550100018 only 6 of 15, beside 1 of 5 for the earlier code. Its gaps seem to follow how much work a fraction of a core gets done, which we did not measure.
The 62 s were a stop for good ([STALL-13](bugs/STALL-13-follower-drops-the-entry-that-it-needs.md)), and the 5.23 s probably the generator's own ([TEST-8](bugs/TEST-8-site-waits-for-the-recorder.md)). No run broke a rule of safety.
STALL-13's fix and the second fix of LEDGER-20 came after a615c55, and these seeds were not played with them.

### The commands of OUT-4, OUT-5 and OUT-6

The number of runs was fixed beforehand: two of the first command, and one of each other. Builds, tests or the end of another run shared their seven cores. No run broke a rule of safety, or a limit of 3 s or 5 s.

| `crosscheck local` with | code | receipts | longest gap | slowest refusal | broken rules |
| --- | --- | --- | --- | --- | --- |
| `-compressible -rate 1500 -disk 1500M -seed 8106 -faults starved-then-cut,tenth-then-cut,hung-then-cut,trap-wipe,trap-wipe,flap` | a615c55 | 110,714 | 0.91 s | 2.84 s | **15 uploads were hung up on** ([OUT-11](bugs/OUT-11-hung-node-breaks-off-answers.md)) |
| the same | 579844f | 91,259 | 1.43 s | 4.16 s | **16 were** |
| `-compressible -rate 8000 -classes 14 -items 500 -shards 1000 -generation 2s -window 6s -seed 8105 -faults narrow,large-lost,starved,narrow-by-dead,narrow-then-cut,narrow-by-dead` | a615c55 | 455,130 | 1.27 s | 2.10 s | none |
| `-compressible -rate 500 -seed 8104 -nodes 5 -faults claims-narrow,claims-large,claims-large-in,claims-large-out,claims-starved` | a615c55 | 130,444 | 1.28 s | no node was cut off | none |

At 579844f, the new torture seeds 660100001 to 660100004 passed once each, with gaps of 1.9, 2.3, 2.1 and 0.7 s.

## After the changes for light sites in a flood

Three or four tests ran at once on five cores, with their data in memory. No mark was removed, since they have too few runs and too little to spare.

| `TestOpenStallOf` | the longest gap of each run, in s |
| --- | --- |
| `AnElectionAmongStarvedNodes` | **3.19**, **3.03**, **3.79**, **3.11**, **3.29** |
| `StarvedNodesWhoseLeaderLosesLargePackets` | 2.87, 1.83 |
| `AWipeAmongStarvedNodes` | 2.38, 2.52 |
| `APowerCutAmongStarvedNodes` (7400110) | 1.80, 1.63, 1.8, 2.4, 2.2, 2.5 |
| `ANarrowLinkThatEveryReceiptNeeds` (940041) | 2.00, 2.0, 2.0, 1.6, 2.0 |
| `ANarrowLinkBesideAStarvedNode` | 1.79 |
| `APowerCutBehindNarrowLinks` | 1.97 |
| `LabelsBehindNarrowLinks` | 1.15 |
| `ALeaderThatIsPausedAgainAndAgain` | 1.70 |
| `ALeaderThatStutters` | 1.46 |
| `AStarvedNodeThatIsCutOff` | 1.97 |
| `ASatelliteSiteThroughTwoFreezes` | **3.15** |
| `DisksThatAreAllSaturated` | 2.68, 2.11 |
| `ANodeWhoseNarrowLinkHasHealed` | 1.50 |
| `ScoresOnFullDisks` | 1.23 |
| `AFailureUnderOverload` | 1.83 |

Two records of the first show where its time goes. A node has 0.15 cores, and with no limit it uses 0.16 even for 120 uploads a second, in many small writes and wake-ups. The schedule offers 580.
So before the fault an upload already takes 0.9 s. The leader gives up after 0.9 to 1.0 s, the election takes 0.3, a lookup 0.6, and the second try 0.4 to 0.8. That makes 3.1 to 3.6 s.
This is a bound for the present cost of a commit, and not for the processor: without the lookup it would fit. One site also lost 0.9 s because a late answer of the old leader ended its search.

| workload | seed | longest gap, s |
| --- | --- | --- |
| `frozen.toml` | 4501 | 2.60 |
| the same with nodes 60 ms apart, and 1,500 items of 5 classes | 4502 | 2.75 |
| `silent-leader.toml` | 4501 | **3.13** |
| the same with five nodes 50 ms apart, and 200 items of 27 classes | 4502 | **3.70** |
| `silent-leader.toml` again | 4501 | 2.64 |
| `slow-node.toml` at a fifth of its load and its limits | 4503 | 1.50 |

The first four ran together and saturated their five cores. The last two ran together. In both long gaps a new leader was there within a second, and the site lost 0.6 to 0.8 s between two steps of its move. We did not find out why.
Six new seeds of torture, from 450100001, passed.
