# LOAD-2. Thousands of sites on a shard, with many readers of its list, stop receipts with no fault

State: partly fixed.

**How it showed.** `workloads/crowd.toml` had a gap of 36 s at 33f31e5, and of 37.5 s on six cores with the fixes. The load generator shared the nodes' cores in both runs, so its part is not known. This is also known as KNOWN-A12.

**Cause.** There were two. On a node, a read's turn lapsed after 25 ms, long before a read of a crowded shard was done, so any number ran at once. And the generator's readers share its process with the sites:
rebuilding thousands of long lists at once took nearly all of its 14 cores, with the nodes' cores half idle. Either way sites waited for a second, dialled other nodes, and their handshakes then kept the overload going.

**Fix.** Reads of a shard with 1,024 sites or more have their own turns, on a quarter of the cores. Reads of it by number have as many again, and so has a blend of such a shard from nothing. While uploads take over 250 ms or goroutines wait for a processor,
each turn is followed by a rest of up to 20 times its length, and at most a second. A read that gets no turn in 2 s is refused as `overloaded`, which both clients wait out.

The generator now keeps its work on such lists to half of its cores. That changes the tool that showed the bug: its readers of long lists are slower, though they ask for the same reads. A read is recorded as done when its answer has arrived, so the check is no less strict.

These are all the runs with separate cores, but for one that a mistake in its script kept from starting. The data was in memory, and no record that was checked broke a promise.

| workload | cores of each node, and of the generator | nodes' fix | generator's fix | longest gap |
| --- | --- | --- | --- | --- |
| `crowd.toml`, 30 s | 2 and 2 | no; yes | no | **33 s**; **19 s** |
| `crowd.toml`, 30 s | 6 and 14 | yes | no | **27 s** |
| `crowd-20k.toml`, 30 s, one generator short of descriptors | 6 and 14 | yes | no | **32 s** |
| `crowd.toml` with 4,500 sites, 20 s | 1 and 5 | no | yes | **39 s** |
| the same | 1 and 5 | yes | no; yes | 0.5 s; 0.7 s |
| `crowd.toml`, 30 s | 3 and 14 | yes | yes | 0.3 s |
| `crowd.toml`, 30 s and 60 s | 6 and 14 | yes | yes | 0.9 s and 0.9 s |
| `crowd-20k.toml`, 30 s and 60 s, four generators | 6 and 14 | yes | yes | 0.3 s and 0.2 s |
| `crowd.toml`, 20 s | 1 and 5 | no; yes | yes | **40 s**; **39 s** |
| the same for 15 s, with no reader but the auditor | 1 and 5 | yes | yes | **34 s** |

With 32 cores shared by all, two runs of `crowd.toml` had gaps of 1.0 s and 0.6 s.

**What stays open** is in the last two rows, and in the next table. Nodes that can only just carry 9,000 sites do not recover once those have begun to dial, and that needs no crowd of readers. It is like [KNOWN-A10](KNOWN-A10-failure-under-overload.md).

Two later runs of `crowd.toml` for 20 s gave the generator six cores, and confined each node to one only after the prefill. Both had a gap of 1.0 s, one at 1e9e935 and one after the later fixes, so those get no credit for it.
A third, with the later fixes and the leader frozen for 2 s, had 8.1 s. Its sites dialled again, which cost each node about 5 s more of handshakes, at about 0.55 ms each, on a core that was nearly full.
A site that hears nothing for a second opens a new connection even to ask its own node.

**The storm of new connections.** A profile showed over a third of a node's time going to handshakes. After one silence, a Go site gave each upload only 250 ms until an answer came within a second.
So one stall made thousands dial whenever the nodes were a little late. Now the oldest upload in flight always gets its whole second, and only those behind it get less.
The Python client never had that rule, and keeps the connections that it has opened. It has not been timed with thousands of sites.

We also tried to have a node rest between handshakes while 64 or more wait and its processors are full. That too ended the first case below, but with the client's fix it saved no run that was otherwise lost, so it was left out.
These are the runs of `crowd.toml` for 15 s with no prefill and no reader but the auditor, and the leader frozen for 2 s. A gap of over 10 s often lasted to the end of the run.

| sites, and uploads a second of each | cores of the nodes; of the generator | neither | the client's fix | the node's rests | both |
| --- | --- | --- | --- | --- | --- |
| 9,000; 0.6 | 1 each; 4 | **29**, **20** | 2.1, 2.3 | 2.4, 2.2 | 1.9, 2.1, 1.9 |
| 9,000; 0.75 | the same | | **20**, **22** | **25** | **20** |
| 3,000; 0.6 and 0.75 | 1 each; 4, two of them the nodes' | 2.3, 1.8 | 2.1, 2.2 | | 1.7, 1.9 |
| 4,500; 0.6 | the same | **14** | 2.6 | | 2.1 |
| 5,700; 0.6 | the same | | **18**, **17** | | **14**, **18** |
| 3,000; 0.6 | 1 for all three; 6 | **19** | **13** | | **11** |
| 5,700; 0.6, which is too much with no fault | 1 for all three; 4 | | **24**, **23** | | |

So the fix moves the load at which a stall feeds itself, and does not remove it. In the second row, sites were already late and dialling before the fault.
With 9,000 sites the generator's cores are nearly full in a storm too, so a part of those gaps is its own. `crowd.toml` itself, with its readers, was not run again on separate cores.

**Later,** both clients got [a standby connection and a busy node's pulse](../redialling.md). A gap of 9.3 s through a pause fell to 1.7 s, and a cluster beyond its capacity missed no upload, with gaps of 4 to 9 s.

**A trace of the collapse.** 9,000 sites sent one upload a second each for 15 s to three nodes of one core, which is more than those carry, and the leader was frozen for 2 s. The generator had three other cores.
Receipts fell to about 500 a second. Handshakes took 40% of a node's time. The queue for the processor passed for a narrow link, which cut the in-flight limit to 1 MiB. And nodes called themselves slow in turn, so that their sites moved.

| changes | counted a second | missed | longest gap, s |
| --- | --- | --- | --- |
| none | 2,554 | 25,013 | 26 |
| A: a backlog of goroutines counts as starvation, and not as congestion | 3,407 | 11,105 | 25 |
| A, and C: no node is slow while a majority is starved | 2,990 | 0 | 23 |
| B: a rest of 3 ms after each handshake while uploads and goroutines queue | 3,826 | 0 | 23 |
| A and B | 3,721 | 0 | 12 |
| A, B and C, twice | 4,633; 5,449 | 0 | 9; 17 |
| B and C | 5,412 | 0 | 7 |
| B, only while 1,024 uploads wait (**kept**) | 3,802 | 0 | 12 |

These are single runs, and the generator lagged by up to 5 s in the worse ones. Every run with B counted more than any without. While it applies, a node makes about 300 handshakes a second for every two cores.
C is the next to try. It was left out because it would also excuse a leader that is really slow among starved nodes, and it has not been run on those schedules. A would let busy nodes pass for starved ones.

The test's workload had a gap of 2.1 s on six shared cores. On four it had 26 s before B and 23 s with it, while the generator itself lagged by 14 s. Its ceiling is now 10 s from six cores, and 30 s on fewer.

**Cost.** Under such a load, reads of crowded shards wait for tens of seconds: 200 to 2,000 were answered in a second, of the 3,000 asked. They also rest when uploads are late because of a disk or a link.
Since reads by number got their own turns, reads of crowded shards can take twice the processor time with which the table above was measured.

That made [an old test](TEST-7-crowded-reads-outlast-their-wait.md) fail on a busy machine.

**Test.** `TestHandshakesGiveWayOnlyWhileThePortIsOverloaded`, `TestAfterAStallOnlyAnUploadThatHasHadItsTimeIsGivenLess`, `TestTheLabelsOfManyCrowdedShardsTakeManyTurns`, `TestAReadThatYieldsLetsOthersInAndIsRefusedOnlyOnceItsRequestHasEnded`,
`TestOneReaderOfEarlierVersionsDoesNotHoldUpTheNewestOfACrowdedShard`, which `make test` runs alone, `TestShares` and `test_a_read_that_is_refused_as_overloaded_is_made_again`. `TestOpenStallOfCrowdedShards` runs the nodes and the generator on whatever cores it finds, so it is still allowed to fail.

**An independent attack** found that a rest could be as long as the next read's wait, and that the generator recorded a read as done later than it could. Both are mended.
A later one found that one token's reads by number left another a 25th of its reads of the newest version, since the two shared their turns. That is mended too.
One token could do much the same by asking for the labels of 128 crowded shards at once: another then had 72 reads in place of 899. Such a request now reads one shard at a time, and other tokens have their turns in between.
Played again for 6 s, the other token had 36 reads against 382 alone before that change, and 888 against 549 after it. The request itself takes longer, since it no longer works on eight shards at once and each turn has its rest.

Tokens still take turns by the read and not by its cost. While uploads are late, one that asks for a long list as JSON left another 21 reads in place of 408. That one is slowed and not stopped: none of its reads was refused, and the longest took 1.3 s.

**Tried on the real system.** An independent tester read 64 shards of 1,100 sites in batches, which equalled single reads. Beside 117 heavy readers another token waited at most 0.09 s, and a cut-off node refused within 2 s. Cold shards of full size on a busy node were not tried.

## The generator or the cluster

An independent check saw gaps of 40 and 47 s with 20,000 sites and a paused leader, and its generator lagged. We played `crowd-20k-links.toml` with a fifth of its sites and reads, for 18 or 25 s and with no prefill.

| cores of all three nodes; of the generator | runs | generator's lag, s | longest gap, s |
| --- | --- | --- | --- |
| 5; 1 | 1 | 6.9 | 32 |
| 1; 5 | 5 | 0.02 to 0.5 | 10, 11, 13, 23, 33 |

**So either can cause it, and the cluster does so by itself.** It did not stop, though. In the four of those five whose records we read, receipts came in every second of the load, about 1,500 on average of the 2,400 offered.
Half of the sites had no wait over 3 to 5 s, which is about one round of all sites at that rate. The longest waits that we traced were those of the paused node's sites, which had no standby.
They stood in the survivors' lines for a handshake, with a thousand others or more, and those lines moved by about 100 to 200 a second.

**Callers that had gone were given a rest too,** although no handshake is worked out for them. If over 330 gave up in a second, the line could only grow, until every caller had left before its turn. A Python site gives up after 1.75 or 10 s.
They now cost no rest, which `TestCallersThatHaveGoneCostAnOverloadedPortNoRest` shows. That was found by reading, and **no run shows a gain from it.**
With 4,500 Go sites that were made to give up as soon, and the leader killed, the gaps were 5.9, 8.0, 8.8 and 21 s without the change, and 9.6, 11, 17 and 17 s with it. They followed the speed of the shared machine before the kill, which varied twofold.

**Tried and left out:** a site drops a handshake that it no longer needs, if that is still waiting in the line. The gaps were 8.1 and 9.9 s in the table's second row. With 4,500 sites on fast links they were 11 and 21 s, against 16 s.
