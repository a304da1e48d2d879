# Sites in a storm: the node's window, a failover at pace, and one hedge

Three things in the clients limited the cluster.

1. Each site guessed its window from how late answers were, and aimed at a fixed 500 ms. A cluster that was merely distant or busy therefore kept a backlog at its sites, with cores to spare.
2. A dead node's sites asked about their uploads before they sent any. That question needs the new leader. They then began again with two uploads in flight, or with one in Python.
3. Lateness made work. A late score went to a second node, which made the same fit. A site that was refused as `overloaded` dialled the next node. Four rules of the Go site, each added to soften another, decided when it left a busy node.

## What both clients do now

| rule | what it replaces |
| --- | --- |
| The node says the window and the gathering time. The site adds what its own path holds. | In Go, `pace`, `awaitsSlowAnswer` and their three moving means. In Python, the guess at the cluster's queue. |
| A failed node's uploads go to the next at once, if the link is quick. A second failure brings a lookup. | The lookup, and the restart of the window. |
| Silence starts one search, which asks the other nodes first. | In Go, the question to the site's own node, the grace, its doubling, and the shortened wait after a stall. |
| Four moves for silence are free, and then there is one every 4 to 8 s. | The doubling grace. |
| A node sends pulses while a score queues and other scores are answered. | The second fit. |
| A site that is told to wait asks the same node again. | The next node's handshake. |
| With zones, a site sends to one node. | In Go, a stream to each node of a zone. |

`test/lab/uploader/testdata/both-clients.json` has the windows and constants to which the tests hold both clients. Their failovers are tested in like scenes, but not side by side.

They still differ. Python does not know its link's speed, so it sizes its requests by how long they take, and it learns what is cheap to send again. It uses up to three connections, and asks its own node first behind a proxy that hides pulses.
Its requests also end at a time-out, which doubles, and the budget does not count those.

## In virtual time

30 sites each made 60 uploads a second, on three nodes 40 ms apart. The satellite rows are `storm.toml` with twelve such clinics. Each figure is one run.

| scene | before | carrying on, with a fixed window of 16 | all, with the nodes' new controller and election |
| --- | --- | --- | --- |
| leader killed: p99; gap, s | 0.66; 0.67 | 0.50; 0.55 | 0.38; 0.47 |
| leader paused: p99; gap, s | 1.62; 1.66 | 1.34; 1.52 | 1.29; 1.49, and once 1.86; 1.52 |
| satellite's drain, against its link's time | 1.124 | 1.126 | 1.119 |
| the same through two kills and a pause | 1.278 | 1.247 | 1.277 |
| bytes that those clinics sent, against their payload | 1.110 | 1.092 | 1.105 |

With the nodes' windows, the longest gap in the test of a kill under overload fell from 9.9 s to 2.1 s. Most of that is the controller's.
It was 4.4 s while a site that went home waited only half a second for its answers. It now waits unless the node falls silent.

The budget and the score's pulses have only their own tests. In 55 s at nodes that were all silent, a Go site dials at most 23 times, where it would once a second. **Neither has been measured with thousands of sites.**

## On real processes

`small-failover.toml` was cut to 30 s, and ran at 15,200 uploads a second on a quiet 32-core machine. Both builds had the same nodes, and differed only in their sites.

| sites | p99, s | longest gap, s | p99 of the light sites, s | nodes' core-seconds |
| --- | --- | --- | --- | --- |
| earlier | 3.5, 1.3, 6.1 | 1.2, 1.3, 1.6 | 1.9, 1.2, 2.3 | 145, 126, 135 |
| new | 1.7, 6.1, 6.4 | 1.2, 2.5, 1.8 | 1.1, 1.7, 1.2 | 127, 141, 130 |

**The goal was missed, and these runs show no gain for the busy sites.** The new median is worse, within a spread of five times for either build. We think that two nodes of two cores cannot carry that rate, but did not profile it.
The generator took 52 to 63 core-seconds in both.

`python -m lab.failover` plays twenty Python sites beside twenty of the generator's, on three shared cores. These are p99 in seconds, of one run each. "Before" also has the earlier nodes and spool, and its cores were crowded.

| link | killed: Python before | Python now | generator now | paused: Python before | Python now | generator now |
| --- | --- | --- | --- | --- | --- | --- |
| fast | 0.62, 0.55 | 0.08 | 0.06 | 1.67 | 1.10 | 0.73 |
| 10 Mbit/s, 40 ms | 0.85, 0.61 | 0.16 | 0.11 | 0.88 | 0.98 | 0.82 |
| satellite | 3.24, 2.93 | 3.06 | 2.43 | 3.72 | 2.94 | 4.22 |

With so few sites, a figure depends on whether any of a group had the leader for its home.

## How much of the window a Python request has

A quiet node gives a site twice what it has inside at once. *Wrong guess:* that three requests should each have a third of the window. They seldom overlap on a fast link, so the window never grew. These are the seconds that a backlog took.

| backlog and link | earlier client | a third | all | two thirds, and a slow link's allowance on any path (**kept**) |
| --- | --- | --- | --- | --- |
| 2,000, on one machine | 1.3, 1.5 | 3.1, 3.0 | 1.3 | 1.4, 1.1 |
| 2,000, at 1 Gbit/s and 40 ms | 1.9 | 2.7 | 2.6 | 2.8, 2.6 |
| 1,000, at 10 Mbit/s and 40 ms | 5.4 | 5.3 | 5.5 | 5.4, 5.3 |
| 250, by satellite, whose link needs 44.1 | 50.9 | 51.6 | | 50.9 |

So a fast and distant site has lost about 30% of its top speed. At a node of release 0.3, the first row takes 1.5 s.

## One node or a whole zone

Nine nodes in three zones shared three cores with the generator, and took 1,100 uploads a second from 520 sites. Those cores were full, so the nodes' time cannot tell the two apart.

| a site sends to | p99, ms | nodes' core-seconds | a node's memory, MB | the generator's, MB |
| --- | --- | --- | --- | --- |
| each node of its zone | 179, 189 | 21.4, 21.2 | 138, 140 | 251, 239 |
| one node (**kept**) | 184, 207 | 21.4, 21.5 | 119, 123 | 175, 177 |

A national network then needs 32,000 streams in place of 160,000, and its sites can afford a standby. A clinic that uploads every 20 s would have used each of five streams too seldom to keep it open.
Commit c41bbda0 removed the other design. Benchmarks with zones now include the forwarding that real sites cause.

## What else failed

- **Jitter on every second dial** took a site behind a forgetful router to 3.2 s. It now applies only where no connection is kept, and it shortens the wait for a first handshake, which it had lengthened by up to 0.3 s.
- **Gathering the room too.** A site with a backlog writes whenever one answer frees a place. Holding that until a third of the window is free counted 17,300 and 15,300 a second on three overloaded cores, against 14,300 and 18,900. It was left out.
- **A status of 102 as a score's pulse** was not built, since some proxies take it for the final one.

## The clients' waits

| id | state |
| --- | --- |
| KNOWN-A9 | Open. Four seeds of `two-frozen.toml` gave 2.7, 3.0, 3.5 and 3.6 s in virtual time, as before. Two silences and two handshakes over a satellite take that long. |
| L-52 | Not seen: a lighter `silent-leader.toml` with its seed gave 2.5 s in virtual time. It needs crowded cores. |
| LIB-60 | Open. Pulses while a body arrives would tell a full link from a dead connection, but not behind a proxy that holds bodies back. That was not built. |
| LOAD-2 | Open. One run of `TestOpenStallOfCrowdedShards` on eleven cores had a gap of 0.7 s. It has no fault, and no crowd was run through one. |

The shortened wait after a stall was meant for starved nodes. Without it, one run beside a starved node had a gap of 1.2 s, and one election among starved nodes 4.1 s, which is within STALL-9's ceiling.
A leader that stutters gave 1.9 s in virtual time, where it had given 1.0 s. Those are single runs too.
