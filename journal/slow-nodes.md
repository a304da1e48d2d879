# Slow nodes

A dead node was left within a second or two. A slow, frozen or half-deaf one answered just often enough to keep the lead and its sites, and nine
mechanisms each held an opinion of it. Each node now keeps one table of measurements, and one judge reads it ([the design](../docs/design/overview.md#health)).
Its verdict is only advice: no node refuses what it could serve. [What is left](#what-is-left) says where a slow node is still worse than a dead one.

## Why it was taken out

This is about an earlier design (150e1c2 and 11af603; removed by 5670288), in which a slow node refused its clients and served a probation.
It held `slow-node.toml` with a p99 of 365 ms, but a node went on refusing for over 4 s after its fault had ended, which broke the black-box check
172 and 537 times (seeds 1411 and 1402). Nor did it help a narrow node that every receipt needed: torture's seed 940041 had a gap of 8 s with and without it.

## The choices

| question | chosen | set aside, and why |
| --- | --- | --- |
| Who judges? | Each node judges itself, against four times what a majority of the nodes or zones achieves. | A fixed limit condemns every node under overload. A judging leader may be the slow one. |
| By what? | Real pushes, commits and syncs, and probes of a few bytes and of 10 kB. | Heartbeats alone pass a path that loses only large packets. |
| What does a verdict do? | It moves the lead, and advises clients. | Refusals turn a wrong verdict into an outage, as above. |
| Who moves a site? | The site, if it is advised to and its own answers are late. A crowded node also advises ten sites a second while a peer has room. | Sites that left any crowded node (removed by 9ddb5ee) made 4,700 to 5,700 connections to a node in an overload, against 3,100. |
| A narrow node that is needed? | Reads and repair give way, and the node admits less at once. | Advice: its sites sent everything twice over the same link. |

**Gone:** the replica's judges of its own disk and of its stalls, the payload links' own limits of quiet, the saves' own record of progress, and the repair's
own limit for a busy disk. **These stay.** The election timer, since no verdict may be able to stop an election. The ledger's pulse, which ends one dead
connection and says nothing of a node. The timeouts of single requests. The record of what a peer is busy with, which is a fact and no verdict.
And `diskwatch`, which measures for the table, and whose limit for a hung disk must work when all disks hang alike.

## What was measured

On a shared 32-core machine, one run each. These are longest gaps in seconds; `frozen.toml` has satellite sites, and a killed node costs it 1.3 s.

| | before | after |
| --- | --- | --- |
| `frozen.toml`, a frozen node | 5.0 | 2.6 |
| the same with a link of 1 Mbit/s instead | 5.9 | 2.6 |
| the same with 0.03 cores instead | 7.8 | 2.2 |
| Python sites beside a frozen node (`python -m lab.beside`): fast link; satellite | 1.2; 7.1 | 1.2; 2.5 |
| the same beside a starved node | 2.0; 1.0 | 1.4; 0.5 |

Seed 940041 went from 8.1 s to 5.1–6.4 with a budget for reads and a smaller room, to 1.9–3.5 once a site's window stayed near what it used,
and to 1.4–2.4 once a needed node gave no advice.

[performance.md](earlier-benchmarks.md#a-slow-node) has the runs on separate machines.

| check | result |
| --- | --- |
| Seed 940041, ten times | all passed, with gaps of 1.2 to 2.2 s |
| 200 new seeds of torture (6100001 on) | one failed: 6100170, below |
| 200 more (6200001 on), after that was worked on | all passed; the longest gap was 2.8 s |
| Seed 6100170, ten times | **two failed** |
| The black-box check, seeds 1402 and 1411, twice each | no rule broken |
| The black-box check with real packets dropped by size: in, out and both | no rule broken; the longest gap was 1.5 s |
| The same with the leader behind a real shaper of 1 Mbit/s | gaps of up to 5.6 s at first; 1.4 to 1.7 s in four runs once followers ignored late heartbeats |
| `storm.toml`: the satellites' backlog, before and after | 86.6 s and 86.7 s, with 95% of their links used for payloads |

All but the last two rows ran before that rule about late heartbeats; 64 more new seeds passed with it.

## Wrong guesses

- **Seed 940041 was only a matter of reads.** Half of its gap was sites that moved and sent their windows again over the narrow link.
- **Late receipts and queueing probes mean a narrow link.** A needed node that is short of processor time looks the same, and needs large batches.
  In seed 6100170 its peers shrank their rooms and held reads to a quarter of a trickle, so labels could not be had in 20 s. Giving reads more everywhere
  failed 940041 (4.0 to 5.4 s at twice the payloads' bytes), and giving up the limit made gaps of up to 16 s. That case is now told apart.
- **A leader knows whether the others could elect one of themselves.** One that loses large packets may not hear a follower at all, and kept the lead
  for the whole fault. The followers now say so.
- **A majority of the machines is a majority.** A half-deaf zone with three machines of five made the two well zones call themselves slow, and receipts stopped for good.
- **A leader that has stepped down is gone.** Behind a real shaper its old heartbeats arrived for two more seconds, and each put off the election.
  Ignoring only its old entries still left gaps of 4.4 s.
- **Any backlog shows that a slow node is still slow.** Distance or busy disks then kept a verdict for ever.
- **No receipt waits for a repair.** After all nodes had lost power, the only sound one held the repair of the second to 64 kB/s, because receipts were late.
  Seed 220106007 had gaps of up to 15 s. Lifting the limit for reads too left them at 13 s; sparing only the repair brought them to 1.2 s.
- **A verdict can be passed on by another goroutine.** On a starved node that took 1.3 s.
- **One connection can carry a node's payloads.** Between VMs it carries about 200 MB/s, which held two survivors to 36,000 uploads a second. There are now three.

## What is left

- **A site on a satellite link can wait 4 to 6 s** if the node that it moves to fails in turn, within seconds.
  Seven faults in a row, with `frozen.toml`'s sites and twelve busy hospitals, last gave 2.9 s with zones and 3.7 s on five nodes.
- **Seed 6100170 still fails two times in ten.** Two nodes of five are down, the third has 0.15 cores and the fourth 20 Mbit/s, under 500 uploads and 100 reads a second.
  Reads and receipts then compete for too little: either 400 shards' labels take over 20 s, or a site waits over 3 s (4.4 s at worst).
  The code before this work failed it two times in eight, always by the gap. With one such node alone, the gaps stay under 3 s.
- **Seed 220106007 still fails three times in eight, and passed six of six before this work.** All three links have 20 Mbit/s, less than the uploads need, and one node repairs.
  Receipts go on, but 400 shards' labels take over 20 s. Twice the share for reads did not mend it, and four times failed 940041.
  The share should probably follow how late receipts really are, and reads should come before a repair that nothing waits for.
  Giving all of the peers' fetches a single place in the readers' line did not help: the seed then failed 6 times in 18.
- **Seed 330108601 fails 6 times in 9, with gaps of up to 9 s.** All five links are narrow, the nodes are made to defer copies, and all then lose power. In the first run one shard's labels also missed their 20 s,
  after `status` had promised that every node could reboot. Without deferring, the seed fails 5 times in 24, with gaps of up to 4.5 s, so deferring makes it worse and is not the whole cause.
  Deferring nothing while the probes queue did not help (14 failures in 24), and we left it out. A real node defers only while its disk has a queue, which such links cannot give it, but a link can narrow just after one.
- **Seed 330109104 fails about once in nine, at 3.1 s.** Two of five nodes are cut off while copies are being deferred, and no node is slow. It passed nine times in nine without deferring, which is too few to blame that.
- **Seed 330109013 failed once, at 3.3 s,** and was not played again. All three nodes are short of processor time, and one then loses its large packets.
- **A node once stayed behind for 23 s after its narrow link had healed,** in [an independent check](independent-check.md). It refused with a reason, and the others served. We did not find the cause.
- **Seed 220106606 is close to the limit,** at 2.8 to 3.2 s, and at 2.7 s before this work. One follower loses the leader's large packets, and its sites are slow to leave.
- **Near the peak, a kill or an overload costs latency.** The rate holds, but the p99 does not; see the figures. On our VMs the tunnel and stolen processor time
  give way before the disks do.
- On a machine with a load average of 200, one torture run had uploads wait 7 s at a node that was cut off. All nodes took that long in that run, and we did not find the cause.
- The probes' cost in processor time has not been measured by itself.
