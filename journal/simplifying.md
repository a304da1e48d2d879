# Fewer mechanisms for the same jobs

A reading of the whole tree listed the places where one job was done in several ways. This file says what became of each, and what we
left alone. Lines are those of the product's Go files, with comments and without tests.

## Requests between nodes

Eight services between nodes were a request and its answer: a fetch of payloads, pins, an inquiry, a delegated blend, the polls for status and
for activity, and a snapshot in each direction. Each had its own framing and its own way to time out, and two shared a pool of connections, `idle`.
A failure was always a connection that ended, so a node could not tell a peer that was starting from one of another release, or from one whose disk had failed.
Each poll made a new TLS connection.

They are now [paths on `net/http`](../docs/design.md#between-nodes). `peer.Call` uses a kept connection, and `peer.Open` gives a request a connection of its own.
Raft's messages, pushes and probes stay as they were: they are endless, and their heartbeats and their order are the point of them.

| option | verdict |
| --- | --- |
| HTTP/2, with one connection to each peer | Not built. A snapshot would share one TCP window with every fetch, and one lost packet would hold up all of them. |
| An inquiry as two requests, with the process's id in each | Not built. The answering node would have to keep searches by their ids, and expire them. As one request, a search ends with its connection, and `net/http` cannot repeat it at a restarted process. |
| The timeouts of `http.Server` and `http.Client` | They bound a whole request, so a narrow link would fail a transfer that is moving. Ours bound each read and write. A read is cut to 16 KiB, since `net/http` would wait for a whole buffer. |
| A handler's panic left to `net/http` | It logs the panic and carries on. A broken invariant must stop the node, so the panic is raised again. |

**A small call costs 25 to 55 µs more of processor time,** both ends together, which is about twice as much. A large fetch costs up to a fifth more. These are `BenchmarkView` and `BenchmarkAsk` over loopback, on five cores of a shared machine, three runs in turn.

| processor time, µs | before | after |
| --- | --- | --- |
| a fetch of 1 payload of 7 kB | 35, 33, 30 | 88, 89, 72 |
| of 16 | 203, 217, 200 | 304, 293, 231 |
| of 256 | 3,298, 3,361, 3,331 | 4,002, 3,943, 3,229 |
| a job of 30 uploads, without the blending | 26, 29, 26 | 54, 59, 52 |
| of 300 | 61, 72, 55 | 110, 101, 82 |

**A whole run does not show it.** Six 4-core VMs in three zones took the headline at 10,140 uploads and 2,000 reads a second, for 40 s. The readers do not follow the placement, so about
half of the reads go to a node that does not hold the shard. The runs were in turn, and the VMs lost up to 24% of their processors to their neighbours. One record of the new code was checked, with no violation.

| | before (33f31e5) | after |
| --- | --- | --- |
| processor seconds for 100,000 uploads | 61.8, 59.7, 58.3 | 61.3, 59.3, 59.4 |
| p99 of a read, ms | 26, 51, 69 | 44, 32, 35 |

With this change and the next two, 56 torture schedules on new seeds passed, 14 of them with zones (from 8300001 and 1008300001). Seed 940041, in which a throttled node is needed for the majority,
passed 14 times of 14 before and after. Its longest gap was 1.3 to 2.4 s before and 1.3 to 2.6 s after, with a median of 1.9 s both times.

*Wrong guess:* that this would save 300 lines. **It added 275,** with the dial loop below. The services and `idle` lost 247 lines, but `peer` gained 522: timeouts that follow progress,
a request that is read while it is answered, and the replies that say why a request failed, which did not exist before. We kept it because upgrades need those replies and versions in any case,
and because the next service is one `Endpoint` and one function.

## One dial loop

The links for pushes and for Raft each had a loop that dialled until it was connected. The first overlapped whole dials, every half second. The second made one at a time, and
gave a machine that had answered [more time for the handshake](waking-up.md). `peer.KeepConnected` does both: tries to reach the machine overlap, so a healed network is noticed within half a second,
and only one handshake is made at a time, so a node that wakes up is not met by a queue of abandoned ones.

The probes keep their own loop of eight lines. A dial that hangs is one of their measurements, and overlapping would hide it.

## One fair queue

Uploads, reads and scores each let one request of a caller through at a time, and each kept a channel for every caller to do it. They now share `pace.Turns`.
It saved no lines: its three users lost 45, and it has 68. But the rule is now stated and tested once, and a node no longer keeps a channel for every site that it has ever scored.

What lies behind the turn stays apart. The room for uploads counts bytes and changes its size, a read's turn expires and can be lent, and a fit only needs a slot.
One queue for all three would be three queues with switches.

## One scheduler for the scrubs

The log, the state and the payloads each decided when a file was due, and when to try it again. `integrity.Scrub` now does (206ed14), and a store only lists its files and checks one.
That commit also removed `saveRemoved`, which copied the payloads of a deleted file although `diskwatch` stops the node for the same event. We expected to save about 100 lines, and it added 40.
The log counts as one file, since it is mended as a whole. So it still keeps its own note of how long each segment has been failing.

## What stays

| candidate | why it stays |
| --- | --- |
| `Store.ViewEarly`, 78 lines and its index | It had no caller when the list was made. Reads use it again, and [it shows a gain](payloads-beside-the-log.md), though only in single runs. |
| Pins beside reference counts | One watermark for an export of hours would keep all that is written meanwhile. The four rules for keeping a payload are now in one comment, on `forgetIfDead`. |
| `server/memory.go` | [It saves 200 MB](processor-time.md) for 2% of the time. |

The other items of that list are told where they belong: [HTTP/2 and the overdraft](caller-limits.md), [lanes and cohorts](reclaiming-space.md), [the prefetching of slots](processor-time.md),
[one way to update sums](reading-changes.md) and [one table of health](slow-nodes.md).

## Dead and repeated code

`deadcode` finds nothing that neither a program nor a test reaches. Of what only tests reach, `blend.CountVoices` moved into its test. The rest is there for tests in other packages:
`machine.Accounts` and `payload.Fileless` for the simulation, `memdisk`, `peertest`, `qualitytest`, and two functions of the lab.

A search for runs of six lines that are the same, or of the same shape, gave about 120 pairs beyond boilerplate. Nearly all are lists of imports, constants or fields. One was worth merging:
three tests founded a cluster of three by hand. These were left:

| pair | why it was left |
| --- | --- |
| the kernels for AVX2 and AVX-512, and the unrolled steps within each | They are one algorithm in different registers. A shared macro would hide the instructions, which are what a reader comes for. |
| `tryToken` and `withPatientClient` | They share only a call of `client.New` and its check. |
| the first lines of seven pairs of tests | Each sets the scene of its own test, with its own numbers. |
| the examples for scikit-learn and PyTorch | Each must be whole, since people copy it. |
| `must` in two packages' tests; a thread's start and stop in two Python files | A package to share them would be longer than they are. |
