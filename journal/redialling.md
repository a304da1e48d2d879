# Redialling that feeds itself

A handshake costs a node about 0.6 ms, as much as several uploads. A Go site that heard nothing for a second dialled its own node, then another every 300 ms, and threw away all
but one connection. Thousands of sites did so together, the handshakes made the nodes later still, and the sites dialled again ([LOAD-2](bugs/LOAD-2-crowded-shards.md)).

## An earlier experiment

It had 20,000 sites and three nodes of one core each, with the leader killed or frozen.

| client | runs within 3 s |
| --- | --- |
| as it was | 0 of 4 |
| a cheaper key exchange; resuming a session saves only 13% | 0 of 1 |
| a pulse from a busy node | 1 of 3 |
| a standby connection, with unused ones kept | 1 of 3 |
| both of those | 5 of 6 |

## What was built

| rule | why |
| --- | --- |
| A stream that has waited 0.4 to 0.6 s gets a pulse, once the node has passed a read barrier. | That is what a site used to dial its own node to find out. One barrier serves all streams. |
| After two pulses, more come only while the node gives somebody receipts. | A site stays at a node that is busy, and leaves one that is stuck after about 2.5 s, as before. |
| A site that has sent 128 KiB without a rest of 50 s keeps a standby. | A failover needs no handshake. An idle clinic opens none and sends nothing more. One at work adds a small request every 25 to 45 s. |
| A lookup that is no longer wanted runs to its end, and its connection is kept. | The next search needs no handshake. |
| A site that has waited about 1.5 s on an old connection opens a new one. | A router may have forgotten it. |
| A site goes on at once on a new connection to its own node, if the old one has brought no pulse. | A node that was only busy would have sent one. |
| A node that cuts handshakes off is dialled ever less often, up to 10 s apart. | Its port is full. |
| A full port closes idle standbys first. | They must never keep a site out. |

The Python client already kept its connections, and backed off. Each of its requests of uploads is 17 bytes longer.
Both clients still ask their own node first if it sends no pulses, or if a slow link has much in flight, since the silence may then be a lost packet's.

## Runs

The three nodes shared one core, and the generator had three. Each site made 0.6 uploads a second for 12 s. The figures are the longest gap in seconds, of one run each, and bold ones had misses.
4,500 sites are at or beyond what that core carries, so those rows show only whether the cluster collapses.

| sites and fault | before | pulse and standby | and holding back | and staying while others get receipts |
| --- | --- | --- | --- | --- |
| 3,000, none | 0.4 | 0.5 | | |
| 3,000, leader killed | 1.0 | 0.9 | | |
| 3,000, leader paused for 2 s | 9.3 | 1.7 | | |
| 4,500, none | **14** | **21** | **20** | 4.2 |
| 4,500, leader paused for 2 s | **18** | **18** | **15** | 9.4 |

In the second column of the last two rows, a third of the sites had no standby, for lack of sockets. The later columns made room by leaving out resends; a paused run of the second did so too, and had **19**.
When 4,500 sites returned together, the longest gap was 17.5 s before, 8.3 and 13.1 with two builds in between, and 8.3 and 7.9 with all the rules and holding back.

*Wrong guess:* that a pulse should only buy the 1.5 s that an answered lookup did. The failover itself was then clean. But a few seconds later, sites that had waited 2.5 s moved
between equally busy nodes, and each move cost a connection.

*Wrong guess:* that every handshake should be finished. When thousands return together, a node works out none for a caller that has hung up, so a first connection that loses its race is still cut off.

The watch now wakes when an upload is overdue, and not every second. That showed an older fault in 6 runs of 40 of one test: a site went round nodes that were all slow without waiting for any.
With that mended, 120 runs of 120 passed.

## Holding back was deleted

For a while, once more nodes were silent than can fail, the next dial waited 1 to 6 s. An independent check found two faults in that.
When a router forgot a site's connections, the dead standby counted as a silent node, and in Go it also barred its node for 15 s.
And Python hardly held back at all: its request of uploads times out after 1.75 s, which ends the search and its wait. A longer time-out made it wait 7 s behind such a router.

| three nodes behind a relay, one run each | before standbys | holding back | now |
| --- | --- | --- | --- |
| connections forgotten: Go's longest wait | 2.7 s | 8.3 s | 1.6 s |
| the same, with the leader paused | 2.9 s | 16 s | 1.9 s |
| those two in Python | | 2.1 and 3.0 s | 1.5 and 1.9 s |
| all nodes paused for 9 s: connections that a Go site opens | 3.6 | 1.8 | 3.3 |
| the same in Python | 8.5 | 7.0 | 8.0 |

Counting only silence on new connections was not built. On three nodes it would hold back one dial at most in Go, and Python would need a memory of handshakes that outlasts its requests.

Deleting the rule costs a crowd something. With the nodes on one core, 4,500 sites that returned together had a p99 of 19.4 s in place of 15.8, and a longest gap of 9.2 s in place of 9.1.
With 3,000 sites and the leader paused for 2 s, the gap was 1.3 s in place of 3.4. These are single runs, and none missed an upload.

The rule had also kept a Go site on a long path from dialling three of five nodes at once. It now counts its own silent node and dials two, as Python does.
On crowded cores `two-frozen.toml` had a gap over 4 s in 5 runs of 15 with holding back, 11 of 15 without it, and 5 of 17 now.
Its test fails if a site with no satellite link has the longest gap, and that is over 3 s. That happened in 2, 3 and 3 of those runs, with four or more clusters on four cores, and in one earlier run beside other tests.

## Left open

- While a whole cluster is silent, a Python site opens more than twice as many connections as a Go site, since its requests time out and begin again. So the generator understates that storm.
- A move closes the connection that it leaves, and the next standby comes 25 to 45 s later. So the second of two faults in a row still costs a handshake ([KNOWN-A9](bugs/KNOWN-A9-satellite-site-through-two-faults.md)).
- With zones, a Go site on a fast link keeps no standby. It has a stream to each node of a zone, and would need twice the connections.
- `crowd-20k-links.toml` has about 60,000 connections. With a limit of 20,000 open files the three ports are full once a node is paused, and on four cores the gap was 24 s.
