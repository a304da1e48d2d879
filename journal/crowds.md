# Reads of a crowded shard

[Reading changes](reading-changes.md) was meant to make a read cost what has changed. Profiles of `crowd.toml`, and of `TestCrowdedShardsKeepTheirMeaningThroughFailures` under the race detector, showed where it did not.

| what grew with the list, or with lateness | what is done now |
| --- | --- |
| Every read checksummed the whole list, up to three times. | Each block has a checksum, and a read tests the blocks that it uses. A copy of a corrupt block stays corrupt. |
| A trimmed class fetched every clinic's payload for each version. | The 16 lowest and highest keys of each item are kept, by vector kernels. The clinics are added up again when an item runs out. |
| A small pool or a hospital that changed had every member's checksum tested. | Only the members of that voice are tested, and a small pool that has not changed keeps its values. |
| An earlier version searched the archive for every site that had uploaded since. Late readers ask for many such versions. | The rows that were found are remembered for up to ten seconds, and one copy of the slots serves for half a second. |
| The first readers found every shard unblended. | Shards of 1,024 receipts or more are followed before anybody asks, while the cache is less than three quarters full. |
| Overlapping reads rebuilt each other's changes, and chose their base before they had a connection. | A rebuild starts from the blocks of the reader's latest list, and the base is chosen last. |
| Late reads were hedged, which doubled the work and closed connections. | Both clients hedge one read in ten at most, after a burst of 32. |

The last three rows come from an earlier experiment, in which `crowd.toml`'s p99 fell from 1.8–22 s to 43–90 ms on 32 cores. That also had smaller blocks, a record of differences in the load generator,
and advice to leave a node whose lists are cold. Those three have not been brought back.

*Wrong guess:* that hashing each served line twice had made the test slow. It did not show in the profile. Searches of the archive were 18.6 s of the reads' 30 s, and are now 3 s.

| six shared cores, one run each | result |
| --- | --- |
| the test's workload under the race detector, before | Half of the samples had not been read back when the run ended. The nodes used 125 s. |
| the same, before slots were shared or shards followed ahead | Every sample was read back, the last after 20 s. The nodes used 98 s, with handshakes the largest part. |
| the test itself, with all of this | It passed in 31 s, and the nodes used 74 s. Receipts still take up to 9 s there. |
| `crowd.toml --scale 0.5 --duration 15s` | All 3,000 reads a second were answered. The median was 40 ms and the p99 1.8 s, so it was not sustained. |

Later, with [a cheaper generator](generator.md) and other changes to reads, `crowd.toml` ran for 15 s on 32 quiet cores with its data in memory. Its p99 was 93 ms, against 220 ms before.
On four shared cores, at a fifth of its uploads and reads, the median was 25 ms. In the run that we traced, all the long waits came in the first three seconds, in which every reader fetches 24 whole lists.
With every class trimmed, moving the shards took 0.55 cores against 0.34, and the p99 was 2.7 s. A quarter of that time went to checksums of the sums.
Four cores did not carry 20,000 sites and six generators even at 7% of the uploads: none was missed, but the p99 was 13 s.

An earlier version's list still costs the whole shard, since it is rebuilt from every slot and sent whole. With zones, a node that does not own a shard still sends the whole list to an owner for each read.
