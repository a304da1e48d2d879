# The suite runs in lanes, and its expected failures are exact

## The problem

`make test` took 44 minutes on 32 cores. Six stages ran in turn, and most left most cores idle, because a timed test was
given a quiet machine when it needs only quiet cores. A green run also proved less than it seemed to: 17 tests accepted
a wait of any length, and `knownbug.Expect` passed beside any other failure.

## Where the time went

Each part was timed by itself on 11 cores or fewer, while other work ran on the machine's other cores and its disk.

| part | cores | minutes | cores that were busy, on average |
|---|---|---|---|
| floods and sieges | 11 | 5.2 | 3.5, and 8 at the most |
| floods on two cores | 2 | 2.3 | 1.4 |
| `cmd/logitx`, with the race detector, in one process; in two | 9 | 5.2; 4.0 | 5.7; 7.0 |
| the other packages that start clusters, and the small ones | 9 | 6.6 | 5.4 |
| torture, with the race detector, one schedule at a time; two | 11; 10 | 4.9; 4.2 | 5.1; 6.7 |
| 15 open stalls, five at a time | 11 | 2.6 | 7.3 |
| narrow links; tests that are held up by others | 8 | 2.3; 1.3 | 2.8; 4.6 |
| `blend`, `quality`, `check` and `machine`, with the race detector | 8 | 2.4 | 6.6 |
| Python, as it was | 8 | 8.9 | 5.6 |
| Python with one BLAS thread, less the two tests that kill sites, and with 110 more tests | 7 | 6.1 | 6.4 |
| those two tests; the examples | 3; 8 | 2.9; 2.4 | 1.2; 1.9 |

## What was chosen

- **A small runner, `test/suite`, and not more Make.** It asks the test binaries for their tests, gives each to one lane, and fails any that
  gives no verdict. Patterns in the Makefile could show neither that a test had run nor how long it took.
- **Lanes take free cores in a fixed order,** in place of three fixed lanes. The same rule runs them in turn on four cores. In a model
  with the times above, 32 cores need about 12.5 minutes, and the order changes that by up to a minute.
- **Only the lane `narrow-links` has the machine to itself** ([TEST-40](bugs/TEST-40-narrow-links-beside-a-busy-disk.md)).
- **The race detector is off for `exchange` and the simulation only,** of the packages that had it. The simulation took 19 minutes with it, and
  takes 6.3 minutes of processor time without. The plan was to drop it for `blend`, `quality` and `check` too, but they have pools, workers and shared
  tables. Their tests are divided among eight processes instead.
- **Python's tests get one BLAS thread.** We expected them to wait, and they compute: one test of the agent took 19 s, and 6.8 s with one thread.
  Compiling the package beforehand made that 5.9 s where Python may not write its bytecode. `OMP_NUM_THREADS` is left alone, since a test checks that the agent sets it.
- **A flood has a size, and not a rate.** Asserting the measured rates would time the machine. Most floods were a fixed number of connections already. Those that replace their
  connections ran for 2 s, and now also until they have opened about as many as they did on 11 cores, of which they left three idle.
  On four cores they rose at a half to the whole of that rate, in most cases, and were held for up to 4.3 s.

Running the packages that only compute at the lowest priority on the floods' idle cores would save about a minute. It was left out:
the sieges have little slack. The slowest first wave took 11.3 s of its 15 beside such work, and 12.2 s on four quiet cores.

## Expected failures

Go prints `t.Log` and `t.Error` alike, and a `*testing.T` cannot be wrapped without changing every helper. So `knownbug` takes each message of a failed
test for a failure, unless the source line that it names is a call of `Log`. Every failure must contain the symptom. That at once found one test that failed in two ways (OPS-8).

| bug | symptom | longest on record | ceiling |
|---|---|---|---|
| STALL-7 | a late receipt | 4.9 s, and 11.9 s in the collapse that was fixed | 6 s |
| STALL-9 | a late receipt | 3.9 s | 6 s |
| STALL-10 | a late receipt | 4.9 s and 6.2 s | 7 s and 9 s |
| STALL-11 | a late receipt | 3.2 s and 5.6 s, since its fixes | 6 s and 8 s |
| STALL-3 | late labels in a challenge whose receipts came | over 20 s | 30 s |
| OUT-4 | a late receipt | 3.9 s | 5 s |
| OUT-5 | a late refusal | 8.6 s | 9 s |
| KNOWN-A9 | a late receipt at a satellite site | 6 s | 7 s |
| KNOWN-A10 | a late receipt | 6 s | 9 s |
| LOAD-2 | a late receipt | 1.0 s on 32 cores, 2.1 s on six, 26 s on four | 10 s, or 30 s on under six cores |
| LOAD-3 | a late receipt; a node that is sound late | 5.2 s; 23 s | 7 s; 25 s |
| STORE-6 | fewer than 100 receipts on full disks | 91 | at least 50 |

LOAD-2's first ceiling was 10 s on any machine, and failed on four cores. There the bug is that no receipt comes until the load ends, so the ceiling says little, and the test shows only that
the cluster resumes with all its payloads. A run reports only its longest gap, so a satellite site's wait can still hide a shorter one of another site.

## The first whole run

It took 12 min 9 s on 32 cores, and `TestCrowdedShardsKeepTheirMeaningThroughFailures` failed: some samples were never read back. That test had had the whole machine, and its lane gave it eight cores.
On eight, its median wait was 7.5 s, and 4.5 s at 14aac4f5; on 16 it was 0.24 s. It now has a lane of 16, and is itself unchanged.
Those are single runs under the race detector, so whether long lists have become dearer is still to be measured.

## Margins of timed tests, for release 0.3

These are the worst figures in the logs of two whole runs on 32 cores, at 8c4b08c9 and fabeca27. The first shared the machine. Two runs are too few to show a rare failure, and tests that log no figure are missing.

| test | worst | limit |
| --- | --- | --- |
| the lane `floods`: a node's memory | 327 MB | 400 MB |
| `TestANodeReturnsInTimeBesideAStarvedOne`: the gap in receipts | 2.2 s | 3 s |
| the two reboots beside a narrow link: the same | 1.7 s | 3 s |
| `TestASiteThatAsksAboutItsOldestReceiptCannotStopTheOthers` | 1.1 s | 3 s |
| `TestAStrangerCannotKeepThePortFromAcceptingConnections` | 3.0 s | 10 s |
| `TestAStrangersRequestsCannotStopTheOthers` | 0.7 s | 3 s |

`test_sites_with_no_code_end_up_with_better_models` once ran out of its 240 s of kills, on three overloaded cores. Timed by itself, that step took 126 s twice at 8c4b08c9, and 126 s at 16fe8aef.
Most of that was the test's own sleeps. The killed agent lives 3 to 12 s at a time, of which starting over a satellite link takes about five, and it predicted nothing until it had all eight shards or a cut broke off the fetching.
An agent that was killed now first uploads the shards that it has. In one run each, the second receipt came about 65 s after the first start, in place of about 105 s.

## Looking for failures by chance

Plain repeats find few of them, so the tests were run on five crowded cores with these disturbances. The timed lanes were left out, and the table above was not measured again.

| disturbance | tests | what it found |
| --- | --- | --- |
| Nodes paused for up to 3.5 s, every 5 s | nearly all of Python's | [LIB-60](bugs/LIB-60-full-link-taken-for-idle.md) |
| The same for up to 5 s, every 2 s | most of the client's, and the dashboard's | [TEST-32](bugs/TEST-32-dashboard-tests-assume-a-majority.md), and four tests of TEST-41 |
| Each sync up to 20 ms slower, and all stalled for up to 5 s in every 15 | nearly all of Python's | LIB-60 |
| The same with stalls of up to 2 s | `cmd/logitx`, `test/compat`, `node`, `server`, `api`, `ledger`, `payload`, `replicate` | nothing |
| The ledger's clock steps only every 0.6 s | 73 with short generations | [TEST-31](bugs/TEST-31-wait-for-a-generation-already-believed.md) |
| Up to 0.4 s added to requests and to the start of threads, in pytest's own process | about 850 of Python's | nothing |

[TEST-41](bugs/TEST-41-python-tests-beside-a-node-that-stands-still.md) has the five tests that these runs, or a reading, showed to depend on nodes that never stand still.

## After CI's three failures at 92dcf004

| failure | cause | what changed |
| --- | --- | --- |
| `TestDeadConnectionsDoNotKeepTheirTokenWaiting` | The goroutine that polls a token's sockets slept on after the bubble's last request. It failed here within two runs. | A timer polls in its place. The test passed 500 runs with the race detector. |
| `test_the_clinics_guide_leads_to_a_receipt` | [TEST-102](bugs/TEST-102-threads-add-the-decoder-twice.md), by inference | One thread sets up pydicom. |
| `TestNoCallerCanStopTheOthers` | [TEST-103](bugs/TEST-103-flood-that-hangs-up.md), by inference | A second hang-up counts at once. |

Two of the causes are inferred because CI keeps only about 12 kB from the end of the output. That now ends with each failing subtest and its assertions, in 8 kB.
`go test` prints a failure just as it prints what is logged, so the runner looks at the line of source to tell them apart.

We then ran the 109 tests that open a bubble of their own with the race detector, five at a time on three cores, for 3 s or 300 runs each. None failed.
Six are too slow to have finished in that time. Of the product's other goroutines that sleep, the scheduler's can outlast a bubble too, and each of its tests already waits two ticks for it.

**The time.** That run took 18 min 44 s. Its lanes held 515 core-minutes and used 332, so no order can bring it under 16 minutes on 32 cores.
The lane `computing` began last and ended alone. In a model with that run's times, each varied by up to 15%, starting `clusters` after it shortens the mean from 18.4 to 17.3 minutes. We made that change, and have not timed it.
The best order that we found gained only 20 s more, and would put the floods beside Python's writes. To get under 15 minutes, the lanes must do less or hold fewer cores.

## Release 0.5

The timed lanes now run first, on at most two thirds of the cores, and the others are packed after them. These runs are of `.ci/run`, from a fresh clone on 32 cores with nothing else running.

| commit | time, with the set-up | result |
| --- | --- | --- |
| dd63b20e | 22 min 52 s | One failure, which was no chance. An old release refused a store of level 4 in [words that a test did not expect](changed-tests.md#for-release-05). |
| cc72bcee | 23 min 51 s | One failure, which was no chance, and whose panic ended 43 other tests. A reworded message no longer ended in the name of the file to delete, which a test reads from it. The message ends in that name again. |
| b71f596a | 24 min 26 s | One failure by chance, in `TestANodeThatCannotCatchUpFreesAnErasedPayloadAndKeepsOneThatIsUsedAgain`, which had passed in both runs before. A step of its clock was refused for want of a majority, probably since the node whose log it fills was the leader. Such a step is now proposed again. |

At 94720f26, `make planted-bugs` caught all 102 of its bugs. No run has yet had busy loops beside it.
