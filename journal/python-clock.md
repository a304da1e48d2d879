# The Python client's timed tests have a clock of their own

## The problem

Tests of the client's timers compared real durations. An upper limit failed when the process got no core, and a lower one passed for the same reason.

## What was chosen

The client reads the time and waits through `logitx._clock`, whose `now` is `time.monotonic` itself. The fixture `clock` (`python/lab/clock.py`) replaces that module's five functions.

- **It moves only while every thread of the client waits.** A clock that the test steps by hand suits one thread, but a request has several, and the test cannot know when they have all acted.
- **The nodes and the sockets stay real,** and take no time. So the sockets' own time-outs are lifted, and `clock.silence` makes a connection that times out by the clock.
- **It is never faster than real time,** unless the test says that it has no real nodes. Otherwise the client would use up its time while the nodes held an election. So the tests are no quicker than before.

Dates, SQLite's wait for a lock, the wait before a fork and the agent still use the system's clock.

## Evidence

Eleven tests, with 14 cases, were moved onto it, which found [LIB-62](bugs/LIB-62-return-home-is-undone.md). Each passed while its process was stopped for 0.1 to 3.5 s at a time, after every 0.2 to 2.5 s, and also with its nodes stopped too. Each failed with a planted timer:

| test | planted |
| --- | --- |
| dead connections; a silent node; an overdue upload on a long path | a slack of 3 s in place of 1 s |
| a site returns to a node that was slow | it first stays away for 20 s in place of 4 s |
| one late reply | no cap on the wait that it learns |
| pulses | they hold a site for 25 s in place of 20 s |
| labels from the cache | a limit of 30 s in place of 10 s; a dead link is waited for |
| labels on a slow link | a hedge after 10 ms |
| gathering uploads | 10 ms in place of 50 ms |
| the cluster's wait is obeyed | half of it; twice as long |
| shards whose owners are back | the next attempt comes 5 s late |

## Limits

A real node that has been paused may say that it is slow, or that it has no leader, and the client acts on that. So put a limit on the client's own step, and not on the whole test.
The test of a site's return to its home node limits the next look at that node, and not the return. It could still see the site go home early, if the other nodes refuse it.

A thread that waits for a lock holds the clock still, so do not call `clock.sleep` with a lock held. Tests of a shaped link's buffers stay in real time.
