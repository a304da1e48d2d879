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
