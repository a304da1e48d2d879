# Starved nodes

CI refused a build because two tests of nodes with 0.15 cores passed their ceiling of 6 s, on a host that ran at half speed. [The design](../docs/design/overview.md#a-starved-node) has the result.

## The problem

A slower host is about the same as a smaller quota, so we played the same scenes with a third of it: 5 ms in every 100. All runs were on four cores of a busy machine.
The nodes then gave next to no receipts until the quota ended, **even with no other fault**. So the election was not the cause. A profile of that state showed a collapse that fed itself.

| of a node's 75 ms a second, at half the quota | ms |
| --- | --- |
| handshakes with clients | 17 |
| reads, with their HTTP and their refusals | 15 |
| handshakes for polls of the other nodes | 5 |
| the collector of garbage | 5 |
| reading `/proc/stat`, to find the quota | 2 |
| uploads, at all their stages, and the ledger | about 10 |

Go runs what is ready in order of arrival, so each message of the ledger waited behind 60 to 100 goroutines, for up to 0.5 s. Every answer was then late.
Clients asked a second node, and closed the connection that lost, so each late answer cost a handshake.

An idle cluster already used all of 50 ms a second under the profiler. A fifth of that went to the handshakes of polls, and another fifth to waking up.
We did not bisect, so we do not know which change since 92dcf004 made the collapse begin sooner.

## The result

These are the longest gaps in seconds. The scenes are copies of the tests with a smaller quota, and the election's load was cut to 15 s. About two cores served each cluster, on a machine with a load average of 40 to 150.
The two builds did not run side by side. The new one also has the windows that follow a site's rate, and the shares of uploads that go again.

| scene; ceiling | quota | 1a5faed8 | now |
| --- | --- | --- | --- |
| election; 6 | a third | 9.2 to 10.2 in 8 runs | 4.0 to 7.4 in 11 runs, median 4.8, **two over** |
| power cut; 6 | a third | 7.7 to 8.5 in 6 runs, and twice 27 with a failed challenge | 2.7 to 7.0 in 12 runs, median 5.5, **three over** |
| election; 6 | half | | 3.0, 3.4, 3.6, 4.0 |
| power cut; 6 | half | | 2.2, 2.5, 2.6, 4.3 |
| wipe; 8 | half | | 6.8, 6.8 |
| large packets; 6 | half | | 2.9 |

The unchanged tests passed once each, with 3.0 s for the election, 1.2 for the power cut, 3.7 for the wipe, 1.7 for large packets and 2.4 beside a narrow link.
**The goal was every run under its ceiling with a third of the quota, and that is missed.** The margin is a factor of two.

## Each measure's own gain

Each row is the election with a third of the quota, and one measure switched off. Four runs of this spread can show only a large gain.

| without | longest gaps, s |
| --- | --- |
| nothing | 4.1, 4.8, 5.1, 7.4 |
| the in-flight limit's cut | **7.1, 7.2, 7.5, 7.7** |
| the ration of readers' handshakes | 4.5, 5.6, 5.7, 7.4 |
| the ration of reads | 4.5, 5.2, 5.4, 7.4 |
| the overdraft for uploads that go again | 3.8, 4.6, 6.2, 6.7 |
| seldom chores | 5.1, 5.2, 5.3, 5.4 |
| the polls' kept connections | 4.1, 5.1, 5.3, 5.6 |
| the lazier collector | 3.0, 4.1, 4.9, 6.8 |
| the ration of sites' handshakes | 4.2, 4.5, 4.9, 5.4 |
| the longer life of a try that has lost | 4.1, 4.2, 4.8, 5.1 |
| rations and one thread after a single stop | 4.0, 4.1, 4.5, 4.8 |

Only the first is proved by this. The chores and the polls are kept for their profiles, in which they took about 3 and 5 ms of every 50. A collection took up to 25 to 45 ms, with the work around it.

**Wrong guess:** that the last three gain nothing (c90db3de, undone by 822a4dfe). In the power cut every upload has a score, and handshakes still took 11 ms of 50 without them.
There the mean of twelve runs was 5.3 s with all three, and 7.1 s with only the tries' longer life. Eight runs with none, at a quieter time, had a mean of 5.0 s, so the evidence is weak. With half the quota the means were 2.4 s with them and 3.0 s without.

Three changes were not measured by themselves, and each has a test of its cause:

- Nodes that are starved together no longer call themselves slow on their peers' word from before the quota. That still happens now and then.
- A node that has just learnt of a leader does not refuse by the clock.
- Nodes that need a starved peer slow down for it. Beside a narrow link, with a third of the quota, one run had 26.6 s before that, and three had 3.7 to 4.5 s after it. One of those three failed its challenge by late labels.

## What else failed

- **Rations at a rate that follows the measured quota.** The gap stayed at 8.7 s. A node that is only idle beside busy neighbours would also have been held to what it happened to use.
- **A limit of 128 KiB, or a fair line for uploads that go again.** A turn takes a second, so a site's twenty uploads took until the quota ended.
- **Slower dials by readers.** They would slow a reader of a cold store too. The node now tells a reader by its hello.

## What is left

A receipt has eight to ten steps, and each takes a period, so about 0.9 s. A failover has one receipt before it, 1 to 1.5 s to notice, a handshake and a lookup, and one receipt after it. That is near 4 s with a third of the quota.
The longer gaps have stops of 0.5 to 1 s in them, where the lab was late in stopping a node and then took the overdraft back.
Each waiting site still asks all three nodes, for its uploads and again for its score. Only Go readers say what they are in their hello. The scrub keeps its pace.
