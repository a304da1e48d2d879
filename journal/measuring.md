# Measuring: the load, and the client that makes it

All figures here are our own. [docs/reference/workloads.md](../docs/reference/workloads.md) defines what is reported; this is why.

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

## Overload

With everything squeezed onto three cores, `headline.toml` did not merely fall behind: one upload waited 31 s from its first
sending. The client was at fault. Its window could grow to 4 MB a site whether or not it was used, so when the cluster slowed,
634 sites put their backlogs into socket buffers. A site that then moved to another node sent all of that again. With the nodes
on two cores the kernel also ran short of socket memory, dropped 5,910 packets on loopback, and TCP backed off.

Now the window grows only while it is in use and answers take under half a second, and otherwise shrinks to 20 uploads (b1f4255,
951af64). The backlog waits at the site. On the node, the room for admitted uploads was a fixed 32 MB, which on a small machine
is most of a second of queue in front of every light site. It now follows the cores (3b21860).

`logitx bench workloads/overload.toml --cluster FILE --scale X` on an 8-core VM, with the three nodes of `logitx dev` held to two
of its cores. One run each; none had a violation.

| | offered a second | counted a second | longest gap | light sites' p99 | sendings in vain | largest node |
| --- | --- | --- | --- | --- | --- | --- |
| at first | 38,000 | 17,991 | 15.4 s | 4.0 s | 255,993 | 0.80 GB |
| a window that shrinks | 61,000 | 17,507 | 3.5 s | 2.5 s | 21,676 | 0.90 GB |
| and 8 MB of room | 61,000 | 18,645 | 1.0 s | 0.95 s | 15,961 | 0.73 GB |
| all three changes, within capacity | 17,800 | 17,626 | 0.5 s | 0.48 s | 0 | 0.53 GB |
| just past it | 20,300 | 19,381 | 0.8 s | 0.70 s | 0 | 0.64 GB |
| three times it | 56,000 | 18,116 | 1.8 s | 1.6 s | 17,350 | 0.60 GB |

So three times capacity keeps 93% of the peak, in the same memory. (Most sendings in vain in the later rows are those in flight when
the run ends.) A light site still waits 1 to 1.6 s there: that is better than the flood's 25 s, and not yet short. The 300 senders
that take 7 s over each upload finished in 27.2 to 27.6 s at all three loads. On three cores, `headline.toml` now counts 18,421 a
second instead of 15,720, and its longest gap is 2.6 s. Its Zipf sites still fall further behind than the others; I did not find out why.

## Many sites, and students

`national.toml`, in two parts against `logitx dev` on one 8-core VM: 20,000 sites connected at once, 5,000 single uploads a second,
p99 24 ms, no miss, and the joined record passed `logitx check`. Each node held 6,750 connections in 0.93 GB. If all 20,000 are cut and
return in the same instant, their handshakes take the busy 32-core machine 7.5 s. It was 9.2 s while a site raced
a second handshake after 300 ms.

`students.toml` reads all 4,000 shards again and again under 25,000 uploads a second. Every read waits for a barrier, so a pass
depends on how many the student keeps going. With 4 it took 3.4 s and with 16 2.1 s, on the VM. With 64 it took 0.5 and 0.9 s in two runs on the
busy 32-core machine, where 16 took 2.1 to 4.4 s. The target of 2 s is thus met only by a student that reads in parallel.

## What the generator costs

At 25,000 uploads and 2,000 reads a second it first took 10.7 CPU-seconds for 100,000 uploads on the 32-core machine, and later 6.3 to 7.5, though
the machine was never equally busy. On the VM it takes 3.9 to 4.7, under a third of what the three nodes do. Most is system calls and
goroutine wake-ups, about one write and one read for each upload. Reading receipts with `encoding/json` was 7% of it, and is now done by
hand. Waking all sites on a 1 ms grid gained nothing that I could measure, and was dropped.
