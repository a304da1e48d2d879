# STALL-34. On slow disks nearly every election needed a second term

State: fixed. Such a failover still takes over 3 s in all ([LOAD-3](LOAD-3-gaps-seen-once.md)).

**Found by** a trace of `TestOpenStallOfDisksThatAreAllSaturated`, which had gaps of 3.9 to 4.5 s in six runs. In the two that were traced, the election took 1.5 s and two terms.

**Cause.** Each write of the log took two syncs of 120 ms, and the candidates' turns are 200 ms apart.

- Pre-votes waited for the writes under way, so both candidates won theirs, and the vote split.
- A candidate's 0.4 s included the write of its own term, and ran out while the voter was still saving its vote.
- A voter that had learnt of the term from a refusal did not put off its own campaign when it voted.

**Fix.** A pre-vote promises nothing, so it is given at once, unless the node's log hangs. A candidate waits for votes twice as long as its own write took, up to 0.7 s, and a turn more. Every vote puts off the voter's campaign.

The simulation killed the leader in 100 seeds, with writes of 240 ms.

| change | elections in one term, of three nodes and of five | median and longest time with three, in s |
| --- | --- | --- |
| none | 3, 5 | 1.53, 1.60 |
| only the two waits | 7, 71 | 1.87, 2.91 |
| all, but the candidate waits for one write | 90, 96 | 0.92, 1.64 |
| all | 100, 98 | 0.92, 1.07 |

**Cost.** On slow disks, a campaign that fails is repeated up to half a second later. A node whose log has hung for under a second can begin a term in vain.

**Test.** `TestAnElectionOnSlowDisksTakesOneTerm`, in the simulation.
