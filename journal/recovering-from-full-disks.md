# Recovering from full disks

Nothing that makes room may itself need room that uploads can take. So repair, compaction and the ledger each have space below the uploads' limit,
the clock and withdrawals need no node to be in sync, and a generation that turns a site away for lack of room ends on time.

## The problem

We had written that space comes back as uploads expire. Outside testing on small file systems found two cases in which it never did
(earlier experiments; in one, a node lacked 6 kB with 4 MB free). Following them up gave this list of things that waited for each other.

| This | needed | Now | The test |
| --- | --- | --- | --- |
| Getting in sync after a reboot | repair, which stopped where uploads stop | Repair may use half of the reserve | `TestAfterAPowerCutRepairMayUseTheReserve` |
| The clock, which closes payload retention | a leader that is in sync | A leader that has caught up with the log is enough | `TestAfterAPowerCutTheClockGoesOnWithNoNodeInSync` |
| Withdrawing a site | a node that is in sync | The same | `TestASiteCanBeWithdrawnWithNoNodeInSync` |
| The generation | accepted uploads | One site that is turned away for lack of room is enough | `TestAfterAPowerCutUploadsExpireWhileSitesKeepTrying` |
| Freeing a shard whose uploads are all stale | a new upload | After three such generations in a row, a quarter of those shards are emptied in each | `TestDisksFullOfLiveUploadsMakeRoomByThemselves` |
| Compaction | half of the reserve, and a segment that is a quarter dead | 16 MiB, and a sixteenth while uploads are refused | `TestAFullDiskGivesBackASmallShareOfEachSegment` |
| The log and the state, and so even starting | some free space | A ballast of 64 MiB; a shorter log on a small disk | `TestDisksWithNoSpaceAtAllStillTakeTheLog` |

Each of these tests fails on 4ee6a8a. They use the lab's model of free space, and need no root.

No promise is weakened. A commit takes a majority of logs, as before, and neither a step of the clock nor a withdrawal reads a payload.
A node that is not in sync still gives no receipt and answers no read. An upload still leaves a version only once it is past the bound.

## Who ends a generation

**Our first rule was wrong.** It counted a site that was turned away as one that had taken part, so 5% of the sites still had to try. Our own test passed.
Then we ran the outside test on 40 MB file systems, where many sites fill the disks and go, and one stays. The generation stood at 4 for the whole minute,
with no receipt after the first five seconds. But one site online is meant to be enough. So one refusal now ends the generation on time, which also needs less state.

The price is that an outage which coincides with full disks does age the absent sites, for as long as somebody is being turned away.
With room on the disks, or with no site trying, nobody ages. We did not let a full disk end generations by itself, since that would empty an idle exchange for nobody's sake.

A refusal counts only if expiry can cure it. [A later reading](reading-payloads.md#disks-that-something-else-had-filled-cost-the-shards-their-labels) added that rule.

When no node is in sync, a site never gets as far as sending an upload. Any request that a node refuses then counts, if that node has no room for repair and the cluster takes no uploads for some shards.

## Shards whose uploads are all stale

These were weighed by reasoning, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| Let an upload to such a shard use the reserve, since it frees more than it takes | It does nothing while no node is in sync, nor for shards that nobody uploads. |
| Drop some of a shard's stale uploads | The new version would list uploads past the bound. |
| Empty them all at the first refusal | A disk that was full for five seconds would cost labels that are not coming back. |
| **A quarter at each tick, from the third crowded generation on** | It ends in every case, and stops as soon as there is room. |

## The ballast

It goes only after the disk has been short of space for a second, so that a large copy has failed by then and does not take that space too.
Our first ballast was an ordinary file of 64 MiB, made in the background. A power cut just after the first start took it away, and copying a data directory
to a small disk filled that disk. It is now made and synced before anything else opens, and its space lies beyond the end of an empty file.

## Measured

Single runs on a shared 32-core machine, with each of three nodes on a tmpfs of its own.

| Disks | What was done | Outcome |
| --- | --- | --- |
| 60 MB | Three sites replace uploads until every node is full and lacks some (30 to 184). Then all reboot | 90 s later all three are in sync, with 46 to 48 MB free |
| 40 MB | Live uploads fill the disks. One site goes on trying; generations take 5 s, and the bound is 4 | Three generations pass. After 20 s every upload gets its receipt, and the generation stops again, as only one site is online |
| 200 MB | The nodes are killed and lose their rollback markers, and `dd` takes every byte. They are started again | They give up their ballast, and `site withdraw` succeeds |

## What remains

- With the default settings, waiting takes up to a working day, and sites' spooled uploads may go stale meanwhile. It is a way out, not a substitute for the alert.
- A program that never stops writing takes the ballast's space too.
- A node that needs a snapshot cannot take one that is larger than its free space. Only a minority can be in that state.
- One exchange cannot make room by ageing another whose sites are all offline.
