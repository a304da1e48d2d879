# One ledger, and 200,000 sites

With zones, the payloads are divided among the machines, but every node applies every record and keeps every slot. Would a Raft group for each range of
shards be better? For the national target it would not: that is 32,000 sites, 40 million live uploads and 60,000 a second, on fifteen machines in three zones.

Nothing here was run with several groups. The ceilings are estimates, from the costs measured in [the state at national size](state-at-national-size.md).

## The arithmetic

| ceiling, in uploads a second | one ledger | five groups |
| --- | --- | --- |
| Applying, on one goroutine that is 70% busy, at the 2.6 µs of the rules alone | 270,000 | 1,350,000 |
| The same at 4 µs, as on a busy node | 175,000 | 875,000 |
| A disk of 125 MiB/s. A packed upload is 4.7 kB, and a node stores a fifth. It writes them once, or 1.9 times with the most compaction seen | 73,000 to 139,000 | the same |
| A disk of 330 MB/s | 185,000 to 351,000 | the same |
| The leader's link of 2 Gbit/s: 59 bytes to each of 14 followers, beside two copies of a fifteenth of the payloads | 170,000 | 380,000 |

| cost at 40 million | one ledger | five groups |
| --- | --- | --- |
| slots in memory, at 170 bytes | 6.8 GB | 1.4 GB |
| the gap when 40% expire, on four cores | 2.1 s, measured | 0.4 s |
| a restart | 31 s, measured | 6 s |

On standard disks both designs stop at the same rate, before the ledger does. So five groups would buy memory and shorter pauses, and no throughput.
An earlier experiment measured 11 µs an upload, and so a ceiling of 64,000. It put the work of mending that at 9 hours, and of five groups at 60 to 100.

Several groups would also reopen the promises:

- Withdrawals, revocations, exports and backups would lose their single instant. A calibration would have to reach every group before a receipt named it.
- P3 needs one generation clock. With a copy in each group, one would accept what another refuses as stale, unless each tick had two phases.
- P4 would depend on six leaders, counting a group for the sites and the clock.
- Quotas span shards, and would have to be divided or become approximate.
- The fence would need a marker, a readmission and an override for each group.

We keep one ledger. The experiment also weighed three smaller changes. Relaying the log within a zone only lowers the leader's traffic. Applying only a node's own
shards breaks quotas and the comparison of hashes. Slots on disk would slow the one goroutine that applies.

## A plan for 200,000 sites

This is on paper only. It takes the national case, of 1,250 shards a site, 6.25 times.

| need | one cluster of 200,000 | its limit | each of seven clusters of 28,600 |
| --- | --- | --- | --- |
| sites in an exchange | 200,000 | 65,536, which protects the blend's 64-bit sums | 28,600 |
| live uploads | 250 million | 100 million slots | 36 million |
| slots in each node's memory | 43 GB | | 6.1 GB |
| the gap when 40% expire | 13 s | 3 s | 1.9 s |
| a restart | 190 s | | 28 s |
| an ordinary day, a second | 10,000 | | 1,430 |
| all return after six hours, and are counted in ten minutes | 360,000 a second | 175,000 | 51,000 |
| the archive, at 80 bytes for seven ordinary days | 480 GB on each node | | 69 GB, or 20 with a horizon of two days |
| live payloads on each of fifteen nodes | 235 GB | | 34 GB |

One cluster fails on four rows, and several Raft groups would mend only three of them. So the plan is:

1. Run seven clusters of fifteen machines, each for a group of states, and a set for each task. That needs no new code, and a failure stays within one. Each has its own consensus.
2. Give all of them the same reference set, classes and validation set.
3. If a national consensus is wanted, add an eighth cluster of three machines. For each state, a job exports its labels once a generation, and uploads them there as one hospital.
   That is 28,000 uploads a generation. The job does not exist yet. With seven voices, the vote outvotes one faulty state.

The third step has costs. National labels are a generation older, their lists name states and not sites, and a state counts the same whatever its size.
What only one state knows could be outvoted, so the learning study should be repeated with two levels before anybody relies on it.

If a clinic runs the default 100 shards, 200,000 sites make only 20 million live uploads. Four exchanges in one cluster would then hold them. Its limit would be connections:
a node takes 65,536, and 40,000 streams. With one stream and one standby for each site, ten surviving nodes would have 40,000 connections each.
