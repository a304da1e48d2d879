# The faster build on separate machines

## The questions

On one machine three nodes share a disk, which ends the headline near 50,000 uploads a second, and fifteen nodes would share 32 cores. So one machine cannot say:

1. What share of its own disk's rate does each of three nodes sustain on the headline, healthy and through a kill, beside 14aac4f5?
2. Do fifteen nodes in three zones sustain `country.toml`, also through the loss of a zone, and its burst?

The second waits until the crowds hold on one machine.

## Three nodes

Three nodes and two load machines had eight cores each. Each run had a new cluster and 30 s of `headline.toml`, and they are in order. "New" is the build of the commit "docs: make the guides a manual of the present product".
The figures are the worse of the two load machines'. A kill took a node for 10 s, late in the run: the leader of the new build, and by chance a follower of 14aac4f5.

| build | offered a second | fault | p99, s | busiest shard's p99, s | longest gap, s | sustained |
| --- | --- | --- | --- | --- | --- | --- |
| new | 30,400 | | 0.58 | 0.66 | 0.58 | yes |
| 14aac4f5 | 30,400 | | 4.3 | 4.9 | 1.86 | no |
| new | 35,500 | | 0.41 | 0.47 | 0.39 | yes |
| new | 30,400 | kill | 0.77 | 1.09 | 0.92 | no |
| 14aac4f5 | 25,360 | | 0.65 | 1.21 | 0.26 | no |
| new | 35,500 | | 0.51 | 0.58 | 0.61 | yes |
| 14aac4f5 | 25,360 | | 0.28 | 0.31 | 0.28 | yes |
| new | 28,400 | kill | 7.8 | 8.0 | 2.5 | no; one generator lagged |
| 14aac4f5 | 25,360 | | 0.38 | 0.60 | 0.28 | yes |
| new | 28,400 | kill | 1.39 | 1.47 | 0.70 | no |
| 14aac4f5 | 28,400 | kill | 5.8 | 6.3 | 2.1 | no |
| new | 28,400 | kill | 1.78 | 1.86 | 0.82 | no |
| new | 35,500 | | 25 | 25 | 6.3 | no; one generator lagged, and the other's p99 was 0.35 s |

The last run's joined record was checked: 1,051,182 receipts, no miss and no violation. The others' were not.

35,500 a second is 258 MB/s at each node. **What share of the disks that is, we cannot say.** With `dd` and synced blocks of 4 MiB they took 234 to 298 MB/s when fresh, and 872 to 930 after the runs.
At that rate a node used 3.3 to 3.9 cores, the machine's tunnels and kernel about two more, and a quarter to a third of each machine was idle. No higher rate was tried.
Through a kill the gap is within its aim of 1.2 s, apart from the run whose generator lagged, but the backlog puts the p99 over a second.

## Beside them, on one machine

[The table](earlier-benchmarks.md#release-02-against-01) has its healthy headline rows from just before that commit, and the others from after the fixes to the clients and the read path.
For `small.toml`, the lab of 14aac4f5 was also made to tell its nodes that they have two cores. Several runs of both builds waited for their host's processors, most of all 14aac4f5's last.
