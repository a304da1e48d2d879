# Limits on what one caller can hold

Every port estimates the memory of the connections that have shown no token or certificate, and at a limit it closes a connection of
the costliest group, beginning with those that [have been found out](many-addresses.md). Callers that have a token reserve memory for large answers and bodies from one budget, of which a token gets at most a third.

## The problem

Outside testing of 4ee6a8a took a node from 37 MB to 3.5 GB in 10 s, with no token. It opened 400 HTTP/2 connections whose flow-control window was 0, and
asked for a file of the dashboard on 250 streams of each. Nothing timed out and nothing was logged. With a reader's token, five connections that asked for
labels took 2.5 GB. (Those are earlier experiments, which we did not repeat in that form. All other figures here are our own.)

[Our first limits](strangers.md) counted connections, as if each cost the same. But the caller decides what a connection costs.

## What we chose

**Connections.** Each port keeps an estimate for every connection that no token protects: a little while it is silent, more once it has begun a
handshake, and twenty times the bytes that it has sent and that may still be parsed in memory. The estimates share a limit.
We rejected two simpler ways by reasoning, and did not measure them:

- *A lower cap on connections.* One that is safe for the costliest connection is a few dozen, and 20,000 sites must be able to reconnect together.
  So the limit is in bytes, and it grows by one connection for each enrolled site.
- *Always closing the oldest.* A flood of silent connections costs its sender nothing, and would push out a clinic whose handshake takes two seconds.
  So connections are grouped by address and by how far they have come, and the costliest group loses its oldest.

**Answers and bodies.** A request reserves an estimate before it builds anything, and once its answer is ready it keeps only the size of that. A token may hold half of what
remains free. A fixed share for each token would let three or four tokens use up the budget; with this rule, n greedy tokens leave 2/(n+2) of it. A request that
does not fit is refused and not queued, since a queue would be memory too. Requests of at most 16 KiB are not counted, so an ordinary upload takes no further lock.

Two kinds of answer are counted only once they are built, because their size is not known before: the administrator's lists, and a site's list of lost receipts.

**Time.** An answer is written 32 KiB at a time, each piece under a deadline of its own. Before, a 2 MB answer had one deadline of twelve minutes. A body must keep up
1,600 bytes a second after its first minute, where one byte a minute used to be enough. `internal/server/api/deadlines_test.go` plays a clinic against both on a simulated clock.
The longer deadlines were tried once by hand on a real node: a body that never came was given up after 60 s, a stalled stream of the dashboard was reset after 120 s,
and idle connections of both protocols were closed after 300 s.

## Only HTTP/1.1

We first kept HTTP/2 because the API promised it, although neither of our clients speaks it. That was a mistake. It needed a limit on streams, a second one on streams without a token,
a count of unanswered pings, an idle timer of our own, and [an overdraft](#a-node-that-knows-no-token) with turns to parse. All of that is deleted, and the memory for connections without a token
went from 48 MiB to 80 MiB in the overdraft's place. A browser now opens a few connections for the dashboard, and a client that offers both protocols gets HTTP/1.1.

With 96 MiB and nothing else changed, four of the ported floods failed, with 403 to 493 MB. The estimates had been too low all along, and the smaller limit had hidden that. An answer that is not read
holds about as much again as its connection. And a header that arrives behind another request is parsed from a buffer, for which nothing was charged. Now a connection is charged for an answer from its first request on, and a request for its
real header and not for its body. A connection without a token goes on being charged for what may be in its buffers.

The sections below on what went wrong are from the time of HTTP/2, and show what it would take to bring it back.

## The floods

`go test ./cmd/logitx -run TestNoCallerCanStopTheOthers -v` floods one node of three, newly started each time, with four cores and 634 enrolled sites. Honest sites, readers
and monitoring call it from the same address throughout, most of them on new connections, and each must be answered within 5 s. `-flood-binary` floods another build.
The table is from when HTTP/2 was served, and "before" is 4ee6a8a. Half of its floods have [since been ported](changed-tests.md#the-ports-from-http2-to-http11); in one run of today's 31, the highest peak
was 300 MB and the slowest answer took 1.0 s. The test kills a node at 1,000 MB. These are single runs, on a shared 32-core machine whose load average was 80 to 190, so the waits are pessimistic.

| flood | peak resident memory before, MB | after, MB | slowest honest answer after, s |
| --- | --- | --- | --- |
| zero window, no token | over 1,000 | 82 | 0.2 |
| zero window, no token, ever new connections | over 1,000 | 92 | 0.4 |
| zero window, unknown token | over 1,000 | 87 | 0.5 |
| zero window, labels, a reader | over 1,000 | 120 | 0.4 |
| zero window, labels, a site | over 1,000 | 153 | 0.5 |
| zero window, version lists | over 1,000 | 222 | 0.5 |
| zero window, the largest shard as JSON | over 1,000 | 137 | 0.5 |
| zero window, exports | over 1,000 | 115 | 0.4 |
| zero window, declared trailers | over 1,000 | 202 | 1.6 |
| zero window, declared trailers from the compression table | over 1,000 | 246 | 1.4 |
| zero window, declared trailers after a token | over 1,000 | 295 | 0.9 |
| pings with unread replies | 231 | 145 | 3.0 |
| rapid resets | 239 | 128 | 0.6 |
| rapid resets, labels | 436, and an honest reader had no answer | 103 | 0.5 |
| unfinished HTTP/2 frames of a megabyte | over 1,000 | 83 | 0.4 |
| pipelined and unread, no token | 271 | 214 | 0.2 |
| pipelined and unread, labels | over 1,000 | 179 | 0.2 |
| JSON bodies that stop short | over 1,000 | 122 | 0.7 |
| JSON bodies of empty elements | over 1,000 | 153 | 0.6 |
| lookups with unread answers | over 1,000 | 106 | 0.3 |
| packed frames that inflate | 100 | 114 | 0.8 |
| unfinished headers of many fields | over 1,000 | 159 | 0.2 |
| unfinished headers after a token | over 1,000 | 175 | 0.3 |
| unfinished hellos | over 1,000 | 136 | 0.5 |
| idle connections | 649 | 165 | 0.2 |
| silent connections to every port, past the open-file limit | 74, and it ran out of descriptors | 84 | 0.2 |
| peer port, unfinished hellos | over 1,000 | 87 | 0.2 |
| peer port, handshakes that stop before the certificate | 524 | 97 | 0.2 |
| monitoring port, unread metrics | 54 | 74 | 0.7 |
| monitoring port, unfinished headers | 79 | 105 | 0.8 |

The old node withstood six of the thirty. They stay in the test, so that the new one goes on doing so. A second run of the new node, with the test itself
under the race detector, also passed: its highest peak was 297 MB, and its slowest honest answer took 2.0 s.

## What went wrong on the way

- **We guessed that the first limits were too loose, and it was a leak.** With our first version a flood of ever new connections reached 285 MB, and the heap kept growing while only about
  50 connections were open. When an HTTP/2 connection ends with a stream open, net/http stops its idle timer and then, closing the streams, starts it again. The timer keeps the whole
  connection in memory for the idle timeout, five minutes here. We turned that timer off, and time idle connections ourselves.
- **Closing a connection frees nothing until its goroutines have run,** and a flood keeps the processors busy. Version lists reached 433 MB. Now a request on a closed connection is dropped unserved,
  and connections pause before they grow while too much lingers. That gave 331 MB, before the leak was found.
- **net/http answers some requests without calling a handler,** so no handler can count them. Such a request can declare thousands of trailers, which we measured at about 145 kB a stream when
  one byte of compressed header stood for them. That flood reached 793 MB when sent plainly, and 588 MB compressed. It is why a connection has 16 streams and not 32, and is charged for all of them once it has one.
- **Making HTTP/2 connections queue for room starved the honest one.** We charged the worst case of 160 KiB a stream, and had a connection wait 250 ms for room. Under four floods an honest HTTP/2 reader then had
  no answer in 5 s. An orderly queue behind the wait made it five floods. Until its first request is read, an honest connection looks like the others, and it was evicted while it waited among them.
  Now the charge is 96 KiB a stream and the wait is 40 ms.

## Honest heavy use

These are short runs of `logitx bench` with three nodes and the load generator all on six cores of the same busy machine. They show whether a limit is reached, and say nothing about speed.

| workload | what it offered | uploads missed | limits reached |
| --- | --- | --- | --- |
| `headline.toml`, 8 s at scale 1 | 25,360 uploads and 2,000 reads a second from 634 sites at one address, which overloaded six cores | 0 of 202,880 | none |
| `students.toml`, 10 s at scale 0.1 | 8,026 reads a second from one token | 0 of 25,360 | none |
| `storm.toml`, 60 s at scale 0.5 | 200 backlogs, of which 80 at 256 kbit/s and 600 ms with loss | 0 of 512,200 | none |
| `national.toml`, 20 s at scale 0.5, in two parts | 20,000 sites connected at once | 0 of 50,068 | none |

## A reader that had no answer

Once, beside all the other tests and at a load average of 130 on 32 cores, a reader of 128 shards' labels had no answer in 5 s under "zero window, version lists".
We could not make that happen again: in eight runs of that flood at a load average of 80 to 90, the slowest answer took 0.9 s. So the machine was most of the cause.
But in each of those runs a reader of labels was the slowest caller, and that was the node's doing. Each shard passed a read barrier of its own, eight at a time,
so the request waited for sixteen round trips to the leader in a row. It now passes one barrier for all its shards.

We ran the two builds at the same time, with both clusters and both floods confined to the same two cores. Over eight floods and two readers, the median
of a reader's slowest answer fell from 0.94 s to 0.62 s, and the worst from 1.4 s to 1.1 s. `make test` now also runs the floods after the other Go tests, not beside them.

## A node that knows no token

An independent check found that a node with an empty disk closed honest sites' connections in mid-answer, with no flood. Such a node can protect no connection
and knows of no site, so all of them shared 48 MiB, which is 31 HTTP/2 connections with a request open. In `cmd/logitx/empty_disk_test.go`, 634 sites begin three uploads each at such a node.
Of the 1,902 requests, 1,871 had no refusal over HTTP/2, and 31 over HTTP/1.1. Now all have one.

A larger limit would not do while we served HTTP/2: by the estimates those sites needed 1 GB, and a stranger could really take it. So when a node met a token that it could not judge, its port got an *overdraft*
for a minute, and went by the measured memory of the process up to 192 MiB. Without HTTP/2 those sites fit in 80 MiB, and the overdraft is gone.

Our first overdraft failed under 1,200 cheap connections that all turned costly at once: the node took 511 MB. We guessed that too many connections parsed at the same time, and made them
take turns. That alone did not help, and the worst of nine runs took 846 MB. Connections that had been closed went on to parse what they had already read. With that stopped too, nine runs took 250 to 305 MB.

Connections that have had an answer and shown no valid token are now suspect, and are closed before the others. We rejected, by reasoning, sparing every connection that has a request open:
a flood keeps its requests open, so only honest newcomers would be left to close.

## What is left

[docs/design/security.md](../docs/design/security.md#limits-on-strangers-and-on-sites) lists what these limits do not stop. The 400 MB is for a node with a small state: a flood adds to whatever
the state and the cache of labels take. A node with 20,000 enrolled sites also lets strangers use the room that is kept for those sites' reconnection, about 1 GB by the estimates.
We did not run several floods at once, nor floods with many valid tokens.
