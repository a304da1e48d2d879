# Measuring: the load, and the client that makes it

All figures here are our own. [docs/workloads.md](../docs/workloads.md) defines what is reported; this is why.

## The problem

The number that matters is counted uploads a second with the slowest 1% readable within 1 s. A load generator can
flatter that number in many quiet ways, and it shares its machine with the nodes, so it can also spoil it.

## What keeps the number honest

- **Time runs from when an upload was due.** Each site has its own schedule, one upload at a random point of each
  slot. A full window, a lost node, an outage or a generator that is short of CPU all show as waiting. Poisson arrivals
  were the other choice; with slots, `offered` is exactly rate times duration, so a shortfall is plain to see.
- **The sample is drawn before anything is sent**, one upload from each run of 96. Small groups and the hot shard get a
  shorter stride, for up to 2,000 samples each, and the quantile weights them back. Unweighted, the 14 hospitals of
  `storm.toml` would be a fifth of the sample for a fortieth of the uploads. Misses are not sampled: every one is in.
- **Readable means listed.** If the newest version at the other node has already replaced the receipt, the auditor reads the
  receipt's own version too, and that time counts.
- **A gap is judged from the schedule of faults**, never from what nodes say. Besides a site's silence it covers one upload
  that is turned away again and again while others pass.
- **`--find-max` reports a full-length run that held**, for every group and the readers too. Its short probes only choose the
  scale, and they last past the first expiry where the file's length allows.
- **The prefill is by the workload's own sites**, so timed uploads replace live ones as on any day, and the clock waits
  until the third copies are written.

Two things are kinder than life. Sites with no link share one question for the generation, since thousands of identical
polls would measure only themselves. And a site knows at once when its link is back. That spares it a back-off, but it
also makes a group return in the same millisecond, which is the harder storm for the cluster.

## A client that moves without stampeding

A client must leave a paused node after about a second. But a second of silence is also what every site hears during an
election or under overload, and if all then resend, the cluster gets its load twice when it can least bear it.

So silence starts a question, not a resend. The old stream stays open while the site looks its oldest uploads up,
first at the same node on a new connection, 300 ms later at another. A lookup is a linearizable read, so only a node with a
quorum can answer it. If the stream speaks meanwhile, nothing has been sent twice. If the same node answers, it is
merely busy, and gets 1.5 s more, doubling with each move. Otherwise the site takes the receipts that it has just learnt of, and
streams the rest on the connection that answered. It goes back to its own node a few seconds after that is well, or else
each failure would leave the sites more unevenly spread.

`logitx bench workloads/failover.toml --scale 0.5`, on a busy 32-core machine: the longest gap was 1.34 s, and of 343,915
uploads 4,364 sendings were in vain.

## Draining a satellite link

`storm.toml` allows 1.15 times 76.6 s, so 88.0 s, for the slowest of 80 sites. Frames, TLS and packet headers take 80.3 s of it, and
two handshakes, a cut and the last answer about 4 s more. Each cell is one run of the satellite group alone, on a busy 32-core machine.

| client | the slowest site, in seconds | payload's share |
| --- | --- | --- |
| one stream, a window of 2 round trips, lookups after every cut (23678d1) | 89.7 | 97% |
| the same with 4, and with 8 round trips | 89.4, 89.4 | 97% |
| two streams, 4 round trips, no lookups after a clean cut (eee884f) | 86.6 to 88.6 in eight runs | 95% |
| the same with three streams | 88.4, 88.6, 89.2 | 94% |
| two streams, 8 round trips | 87.1, 87.2, 87.4 | 95% |
| **that, and patient with its own queue (c390f3c)** | **86.6, 87.1, 87.3** | 95% |
| the same with one stream | 87.8, 89.0, 89.5 | 97% |
| the same with three streams and 12 round trips | 86.7, 87.1, 87.7 | 93% |

The median site took about 85.3 s in nearly all of these; the miss was in the tail. I first blamed the window, and that was wrong
for one stream. At 0.5% loss, some site among 80 loses two packets close together, and its TCP connection then runs under
the link's speed for seconds. A second connection takes up the slack. It costs two points of payload share, because
more is queued on the link when the cut comes. So it is used only on a path of 300 ms or more that has a backlog.

I also expected lookups after a cut to save the link. They idle it for a round trip, and if answers were flowing up to the cut, only half
a round trip of uploads can have arrived unanswered. So the client asks only after a silence or a refusal.

The whole of `logitx bench workloads/storm.toml`, with the three nodes and the load on one quiet 8-core VM: no violation or miss;
satellites 86.4 s (1.13 times) with 95.2% payload; broadband 25.2 s against 22.4 s; hospitals' p99 19 ms. `day.toml` there had no
violation or miss either. The link model is up to 18% kinder than real TCP under loss ([fault-injection.md](fault-injection.md)), so
a real clinic should expect a tenth or more on top.

In `day.toml` only 51% of what the remote sites send is counted payload. Over a third of their uploads are stale, and the Go client sends
those to be refused, which is what tests the bound. The Python client asks first.
