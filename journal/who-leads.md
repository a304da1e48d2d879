# Who leads, and who is slow

Each stall had added a rule, and five were still open (STALL-14 to STALL-18). Two of them could stop a cluster for good.

## Reasons to resign: nine before, two now

| before | now |
| --- | --- |
| No majority answers. | The same. |
| Its entries reach no majority for 1 s. | Another voter is fitter, by `commits`. |
| It is stuck for 2 s, and has lost links. | Another voter is fitter, by `commits`. |
| It is stuck for 10 s beside a silent or fenced voter. | Another voter is fitter, or this one would be in a new term. |
| It is slow. | Another voter is fitter, by `willing`. |
| It is slow, and its handover failed. | Any handover that fails while receipts wait ends in stepping down. |
| It has not caught up. | Another voter is fitter, by `whole`. |
| Its state is damaged. | Another voter is fitter, by `whole`. |
| Its snapshots fail for 3 s. | Another voter is fitter, by `readmits`. Under 8 Mbit/s counts as failing. |

The conditions have not vanished: they are five fields of one comparison, with one timer and one way to hand over. A leader that is to be removed or stopped uses it too.

Three earlier experiments led here. A bare deadline for commits failed four tests. A deadline with a report of who could commit mended STALL-14 alone.
Fitness by `commits` and `readmits` mended all four, but left six old rules standing. `willing` now comes before `readmits`, so that the backoff bounds how often a flapping link moves the lead.
The report's fields name what is wrong, so a node of 14aac4f5, which sends none, counts as able to commit.

## Verdicts on health

| before | now |
| --- | --- |
| slow; a peer's standing; receipts late; congested | Kept. The rest of the node acts on these. |
| limited; awaiting repair | Kept, inside the link's budget. Sparing only the repair is what mended seed 220106007. |
| slow link | Kept, for `status` and the choice of a marker's holder. |
| stranded; losing the leader | Gone. Such a follower is slow. |
| held up | No longer sent. Congestion follows from the backlog that peers report. |
| shedding | Gone. |
| starved; busy | Needed only by the old pacers of background work, and replaced by "receipts late" when those go. |

That leaves seven of thirteen, one more than the aim.

An earlier experiment saw nodes of two cores call themselves slow near their peak. The judge compared one moment's delay with the peers' mean over 0.2 s, and busy nodes fall behind in turn.
A delay must now also exceed the queue that receipts had before it began, up to 0.3 s. `TestEquallyBusyNodesThatFallBehindInTurnAreNotSlow` plays that.
Two overloaded runs on nodes of about one core showed no false verdict even before the change, so its gain at the peak is unmeasured.

## Catching up

Raft repeats its first append at every answer to a heartbeat. A timer of 0.2 s let 1 MB cross a link of 2 Mbit/s 15 to 21 times, and a timer of 10 s would delay every append that was really lost.
A repeat now leaves out what is on its way, and a rejection shows a loss. Appends have 64 KiB in place of 1 MiB.

The simulation showed a second cause: the queue made the follower take the entries for a deposed leader's, and drop them.
Excusing them only if all peers were late failed where just one link was narrow. Entries that are already committed are now excused.

## A planned stop

The handover took 11 to 61 ms in three runs. At first it made one scene worse: beside a node with 1 Mbit/s, the successor lost its majority while the old leader rebooted,
and then waited a second before it stood again, though only it could win. A site waited 4.2 s. A former leader now stands as soon as a voter with a shorter log asks for its vote.
Two runs on busy cores then had 1.7 and 2.8 s.

With `peak-failover.toml` cut to 14 s at 17,500 uploads a second, and nodes and sites on six cores, one run each had a longest gap of 0.79 s for a kill and 0.73 s for a clean reboot of the leader.

An independent check found that five nodes on links of 8 Mbit/s gave up the lead again and again while a large command was sent. Its pieces of 256 KiB were below the size for which a leader allows extra time.
Any entry that is larger than one append now gets that time.

With that change (09ea4fb3), 68 new seeds of torture passed, 24 of them with zones, and all 65 planted bugs were caught.
