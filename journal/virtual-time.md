# Whole nodes run in virtual time

## The problem

About 50 mechanisms decide when a node acts, and their combined behaviour was tested only in real time, on a shared machine.
Such a test measures the host as much as the nodes. So the timed tests needed cores of their own and sometimes the whole disk, and still failed by chance.
No test held whole nodes to 3 s after a plain kill of the leader. The seeded simulation has a clock of its own, but runs only the replica and the rules.

## The options

| option | why it was or was not chosen |
|---|---|
| A clock that is passed to all code | About 300 durations are in use, and Pebble, `net/http` and `crypto/tls` have timers too. |
| Plain `testing/synctest`, with seams for listening and dialling | A trial ran 68 of 72 tests of `internal/node` this way. It cannot play slow disks, pauses or kills, for the reasons below. |
| `testing/synctest`, with a small patch of Go's library in the test's build | **Chosen.** |

Plain `synctest` falls short in three ways.

- A goroutine that waits for a mutex stops the clock. Pebble and `crypto/tls` hold mutexes while they wait for a disk or a link, so a modelled delay could hang the test for good. We can mend our own locks, but not theirs.
- A pause can only be imitated, by holding back a node's reads and writes. Its timers would go on, so it would never skip a tick. Skipped ticks are how a node learns that it was paused.
- A kill would have to wait for the node's goroutines to end, and they would run what they had deferred. A node also calls `os.Exit` when a sync fails.

## How it works

`virtual.Test` builds the test binary a second time with `go test -overlay`, and runs the one test in it. The installed Go is not changed, and nothing that is shipped is built this way.
`test/lab/virtual/build.go` has the twelve insertions, and fails with the file's name if a release of Go has moved one.

| the patch makes | so that |
|---|---|
| A wait for a mutex count as idle | Time passes while a lock is held across a slow sync. |
| Each goroutine and timer inherit a process, and wait on waking while that is stopped | A pause is SIGSTOP, and a kill is a pause without an end. |
| `os.Exit` end only the caller's process | A node stops itself as it really does. |
| `net.Listen` and `net.Dial` reach a network in memory | Nodes, clients and links need no seam, and none can be forgotten. |
| Syncs do nothing, the clocks of processor time stand still, and every disk look half empty | The host's disk and load cannot reach a node's decisions. |

The product changed in one place: it no longer assumes that a listener is the kernel's. The lab's models of links and disks were already written with `time.Sleep`, and are unchanged.
So every scene, the load and the checker run on either kind of cluster.

## What it does not show

- Computing takes no time. A fault that starves a node stops it as often as on real processes, but the node does all its work in between.
- It is not fast. A torture schedule of 26 s takes 20 to 40 s of one core, since the nodes, sites and checker still do their work. The gain is that this core may be shared.
- The order of goroutines is not fixed, so a seed gives the same faults and not the same run.
- All nodes share their package variables and their heap, so limits on memory need real processes.

## The first runs

**Seeds.** The aim was the seeds 1 to 200 of `TestVirtualSchedules`, and 150 of them were played before the hour was up. That was at a7a9382e, with the full load and the limit of 3 s.
Eight ran at once on four cores, beside up to 12 other tests. Their processes were stopped 3,410 times at random, for 0.1 to 5 s each.

They had 1,276 faults and 1.7 million receipts, and 149 passed. Their longest gaps had a median of 0.3 s, and the longest of all was 2.6 s.
Seed 88 failed with 3.8 s. Its logs show that the host's own disk had fallen below the nodes' reserve of 2 GiB, so that they rightly refused uploads.
Five runs of the tests below failed at about that time too, and their logs were not kept. The patch has since hidden the host's free space.

An earlier start found that the undo log's stamps could repeat when no time passes, which is mended. In another, one process ended with no output. That was not explained and did not recur, and a failure now names the signal.

**Repeats.** These ran on the same crowded cores. The figures leave out the runs of that time.

| test | runs | figure | limit or ceiling |
|---|---|---|---|
| The leader is killed, on 3 and on 5 nodes | 20 each | 0.04 to 0.12 s | 3 s |
| It is cut off | 20 each, of which two failed at that time | 0.74 to 0.84 s | 3 s |
| It is paused | 20 each, of which one failed at that time | 1.0 to 1.3 s | 3 s |
| An election on saturated disks (LOAD-3) | 21 | 3.9 to 4.7 s | 8 s |
| Payloads queued for a narrow link (STALL-10) | 20 | 4.0 to 5.5 s | 7 s |
| Labels at 14 Mbit/s (STALL-3) | 20, of which two failed otherwise at that time | 24.5 to 29 s | 40 s |
| Light sites in overload (L-31) | 38 | 4.3 to 7.7 s | 11 s |
| A kill in overload (KNOWN-A10) | 38 | 6.9 to 10.5 s | 11.5 s |
| Reads of a store larger than memory (L-32) | 20 | 3.2 to 4.8 a second | at least 2 |

On real processes the first three gave 0.12, 0.92 and 1.13 s, in one run each. An election timeout of 3.5 s, planted, fails the test of the pause.
The schedules that were moved from real processes ran only once or twice each.

**Bugs with no certain test.** STALL-9, STALL-11, OUT-5 and LOAD-2 need processor time to run short. Scenes were tried for STALL-7, OUT-4 and KNOWN-A9, and none failed every time. None was tried for STORE-6.
