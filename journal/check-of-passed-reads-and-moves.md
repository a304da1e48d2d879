# A check of passed reads and of moves within zones

An independent check tried the changes from 1a5faed8 to d8e28d419. It found no lost upload, no wrong answer and no false claim of `status`.
Its runs followed the changes as they came, and only four were on d8e28d419 itself.

## What was held to what

| promise | how it was checked |
| --- | --- |
| P1 to P4 | The clients' record of every run under load went through [the checker](../test/lab/check/README.md). |
| One number means one list and one set of labels, at any node. | Every node was asked directly for the labels of the newest version, and of the last twelve. One version was also fetched from two nodes and compared byte for byte, in both forms. |
| A participant sees only its own weights. | A reader and two sites read lists together with labels, so that those were relayed. Each list was compared with the administrator's. |
| `status` claims only what the cluster can survive. | Its claims were inflicted during and after moves. |
| A zone makes up for a node, and takes it back. | See the scenes below. |
| Release 0.3 can share a cluster until the upgrade is finalized. | Both programs ran as separate processes, under load. |
| Sites and readers are never told of a validation set's groups. | 26 routes were asked with each kind of token. |

The added readers and scenes were not kept. Torture's own check of withheld lists asks for no labels, so it never sees a relayed list.

## Runs in virtual time

The 74 runs had 322,000 receipts. They recomputed 235,000 versions, and compared 20,000 withheld lists and 5,700 pairs of answers. About half ended with an override.

| runs | what they were |
| --- | --- |
| 16 | New seeds as they are, 13 of them with zones |
| 22 | New seeds with 100 sites or more on each of six shards, a withdrawal with erasure, and a cold store or followed lists. 18 had zones. |
| 8 | Seeds with 70 uploads on each of 180 or 320 shards of a cold store, with a restart of all nodes and a wipe added. They made 52 sweeps. |
| 4 | Two zones have the only copies, and both owners are away for 85 s. |
| 2 | One of those owners is wiped, and the other is away. |
| 8 | A power cut, wipe or rollback falls just as a move begins. |
| 3 | Four claims of `status` are inflicted after a zone has made up for a node. |
| 3 | The vote moves to a node, which then dies, and moves back. |
| 2 | The voters die one after another, and then return while the other nodes are paused. In one run all three votes had moved, and the old voters refused everything. |
| 6 | Relayed reads and an erasure go on beside a dead or slow node. Two of these ended before anything had moved. |

Eight runs reported a violation, and each came from the lab or the scene:

- Four broke `needs-sound-majority`. In three, the checker took a zone's first node for its voter after the vote had moved. In the fourth, the scene recorded a move that had not yet come. Later runs of the long scenes left that rule out.
- In one, the lab's divergence wiped the zone's new voter for the same reason, so the cluster rightly waited.
- One had a gap of 85 s while one owner was wiped and the other away, which is two zones.
- Two asked to change the exchange to fewer shards than the scene had given it.

Three earlier runs had six or nine real processes on one core, with a load that was too heavy. Two of them left uploads unanswered, and none gave a wrong answer. Three more seeds passed on real processes as they are, with no limit on gaps.

## Runs of the programs as they are

- Six zoned nodes of 0.3 were upgraded in part, paused, wiped, joined by a seventh, upgraded, taken back and finalized. A zone was then killed. Both runs passed the checker, with about 6,000 receipts each.
- 0.3's Python client uploaded before, during and after a move, beside an erasure. A backup from after the move restored the same labels and groups. A log backup that spanned the move restored an appended class.

## The one find

A healthy node lost a third of its share because it was overdue with payloads whose only copies were away. Commit 90cdc1524 fixed that, and the zone stayed even when the scene was repeated.

## The tests that were changed

| test | verdict |
| --- | --- |
| `TestVirtualOverloadAndAKillHoldUpNoSite` | It is stricter: the limit is 3 s again. |
| `TestASiteFarBelowItsShareNeverWaitsInAFlood`, `TestAQueueIsNotTakenForDistance` | They have their earlier figures again. The replaced figures also pass, ten times in ten. |
| The stalls of an election on saturated disks, and of a kill beside a narrow link | They keep their scenes and ceilings, and may now pass. Each has a harder twin. |
| `TestVirtualRepairGoesOnAtThePaceOfSlowDisksAndPilesNothingUpAtItsPeers` | It is as strict for peers that give no order. A twin covers those that do. |
| `TestVirtualAReadThatWaitsForABlenderHoldsNoTurnAndReadsNoPayload` | It is as strict as the test that it replaces, and no longer tries until it succeeds. |
| `TestUploadsOverHTTP` | It is **weaker** on purpose: an idle node's window must be 4, and not 16. |
| `TestAnOvertakenReadKeepsItsConnectionUnlessItsNodeIsSilent` | It follows the product, which keeps such a connection for longer. It still tests both sides of the limit. |
| The tests of package `delegate` | Those of flipped bits have successors in `relay`. **That of a panic has none:** no test makes a passed read panic at its owner. |
| `TestSharesNoRuleCodeWithTheServer` | It is **slightly weaker**: the checker may import `multisha` and `memory`. Neither holds a rule, but the recorder tells unchanged blocks of a list by digests that `multisha` now makes. |
| `TestExchangesChangeWhileNodesFailUnderLoad` | Its body is the same, but its lane has 20 cores and not 10, which is **easier**. |
| The timed tests that use the Go uploader | That now sends up to a fixed number of repeated uploads at once, whatever its window, and says that they are repeats. So these tests no longer show the waits of 0.3's clients. |
| The others | Only names, signatures or the size of a cache changed, or assertions were added. |

## Not tried

- The four changes of code after d8e28d419: 12a9f9ceb, 623860112, ed4064bdf and 92b849e20.
- Starvation and the rations on real processes, and the limit of 3 s in real time.
- A store that really exceeds the memory. The runs only lowered the threshold from which it counts as cold.
- Storms, moves for uneven load, full disks during a move, five zones, and more than nine nodes.
- The agent, with its score of training alone, its features and its bundle. The dashboard was not opened.
