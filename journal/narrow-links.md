# Narrow links, and failures in a row

[The first work on slow nodes](slow-nodes.md) left six seeds of torture, three findings of the black-box check and one case of satellite sites that broke a time limit.
This time each node logged its table of health four times a second, with the bytes of each of its services, and each failure came with the tries of the site that had waited longest.
Most causes were not the ones that we had guessed. All runs were on 8-core VMs, two schedules at a time, unless they say otherwise.

## The causes

| case | what the trace showed | what was done |
| --- | --- | --- |
| Seed 220106007: labels take over 20 s | The queue was on the way *in*, from uploads and pushes. Reads go *out*, where half of the link was idle, and were held to a quarter of the payloads all the same. | One piece at a time may go beyond the limit, and the limit follows how late receipts are. |
| The same, at its start | The node that receipts waited for lacked 82 payloads. It fetched them on one connection, beside another node's eight, in 4 s. | A small repair uses all of its workers. |
| Seed 6100170: labels take over 20 s | Its links were idle too, and their width was only guessed. | The same extra piece. The guess is gone. |
| Seed 220106606: 3 s at one follower | Its proposals were lost on the way to the leader, but it answered lookups, so its sites took it for busy and stayed 1.5 s more. No majority of its links was slow. | A node whose uploads stop while the others give receipts advises its clients to leave. |
| Seed 330108601: gaps of 9 s | Scores filled half of the leader's link. Once commits took over a second, nodes proposed everything again and sites sent each score to three nodes, so the log's queue grew to 3 s. | The leader drops repeats, and a congested node proposes six scores at a time. These two were not measured apart. |
| The same | Followers that fell behind took one snapshot after another, and kept their sites waiting meanwhile. Others shrank their rooms although only the log queued. | A node refuses while it takes a snapshot. A follower shrinks its room only if payloads queue. |
| Finding 22: a rebooted node refuses for 5 s | Its repair stood still for exactly the 5 s of a dial. It replays old entries, so we take it to have asked every peer for payloads that all had dropped. | A fetch is given up once the table calls its peer silent. |
| Finding 24: a shard waits over 3 s | It came 4 s into the fault, not at its start. The pulse's twelve uploads of a few bytes each took a turn among a hundred sites with 7 kB. | Small uploads share a turn. |
| Seed 8100003: 3 s beside a leader with a full disk that loses large packets | It pushed nothing, so it took 1.4 s to find itself slow. Sites that had asked it just before took it for busy. Another site's score had met its silence, and the uploads waited for it again. | The Go client asks a busy node again, and remembers every node that was silent. |
| Satellite sites, in Go | Each failure cost a wait, a handshake and a lookup, one after the other. A refusal from the first node threw away a search that was nearly done. | A standby connection; half a second less of waiting; the search goes on. |
| Satellite sites, in Python | Each request found out for itself that a node was frozen, even on fast links. | Silent nodes are remembered, and a few uploads are sent again in place of a lookup. |

## How much reads get

The two seeds pull in opposite directions. In 220106007, a reader that is one of six must get the labels of 400 shards within 20 s, from two links of 20 Mbit/s that the uploads alone would fill.
In 940041, reads must leave one such link to the receipts.

| the limit on reads | 220106007: passed, and seconds for the labels | 940041: passed, and the longest gap |
| --- | --- | --- |
| a quarter of the payloads, as before | 2 of 6 | 2 of 2; 2.0 s |
| and one piece beyond it | 0 of 12, but with about 385 shards read where it had been 115 | 12 of 12; 2.5 s |
| half of the payloads, and the piece | 6 of 6; 18 to 19 | 6 of 6; 2.4 s |
| a limit that falls by an eighth in each congested round | 6 of 9; 18 and more | 6 of 6; 2.5 s |
| that, with no extra piece while receipts take over 0.6 s | 0 of 3 | 6 of 6; 1.8 s |
| a share of 1 to 1/4, by the lateness of receipts | 12 of 12; 17 to 19 | **17 of 18**; 3.1 s |
| that, with a rest after the extra piece, and a quicker mean of the payloads | 10 of 12; 18 and more | 36 of 36; 2.5 s |
| that, with the rest beginning later | 4 of 6 | 15 of 15; 2.4 s |
| that, with the room kept small while reads wait | 4 of 6 | 16 of 16; 2.5 s |
| **that, with the full share until receipts take 0.4 s, and not 0.3 s** | 6 of 6; 17 to 19 | 15 of 15; 2.5 s |

The last was kept. It was picked by these two seeds, so [the runs on new seeds](slow-nodes.md#what-is-left) say more about it. These runs were too few: in a hundred more, 940041 failed five times.

A piece has arrived when the kernel has at most one packet of it unacknowledged. Behind a proxy on the node's own machine that is at once, and reads there give way only by going one at a time.

## Wrong guesses

- **A site's window shrinks too slowly.** It narrows by one for each slow answer, which already stops every new upload. Nothing quicker is possible.
- **Snapshots take the leader's link.** They took about what the log would have taken for the same followers, so they still do not give way.
- **Finding 24 was the backlog from before the link narrowed.** That drained in 2.6 s, and broke no rule.
- **A node is left out as soon as another has given a receipt.** After an election the nodes resume up to half a second apart, and sites left well nodes for a starved one. It must now last 0.6 s.
- **Deferred copies are why seed 330108601 fails.** What decides is the challenge. If `status` claims only one or two reboots, no gap is excused, and that run nearly always fails.
