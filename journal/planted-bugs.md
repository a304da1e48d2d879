# Planted bugs, and a gap that was never measured

We keep a list of deliberate bugs, each with the Go test that must catch it, and one command that tries them all.
We also changed `longest_gap_s` to cover sites behind a link, for which it used to report 0 whatever happened.

## The problem

Outside testing of 4ee6a8a planted 32 bugs (an earlier experiment, which we did not repeat). Five passed every Go test, and four of
those also passed 60 torture schedules. They sat where two parts join: between saving a payload and proposing its record, between
a read barrier and a refusal, and between the ledger's clock and the payload store. Package `node` had almost no tests of its own.

Random faults do not find these. For example, a record with too late a stamp loses data only if one holder stalls for over ten
seconds, another collects its copy meanwhile, and the first then loses its disk.

## What catches them

Tests in package `node` now run whole nodes inside one process, with a gate before each payload sync and before each applying
of the log. A test can then hold a node at the one step that matters. The lab's separate processes could not do this:
cutting a follower off makes it lag, but it notices within about a second, so the test would have been a race.

| bug | caught by |
| --- | --- |
| no epoch check on a record | `TestARecordCountsOnlyInItsEpochAndFromAMajority` |
| a record stamped again after its payloads were saved | `TestARecordCarriesTheStampUnderWhichItsPayloadsWereSaved` |
| the rollback marker not synced | `TestAMarkerOnADeviceIsCurrentAfterAPowerCut` |
| retries judged with no read barrier | `TestALaggingNodeDoesNotRefuseWhatAnotherHasReceipted` |
| payloads collected 10 s early | `TestAPayloadIsKeptForAsLongAsARecordMayNameIt` |

## How the list is kept

A bug is a piece of text and its replacement, and reaches the compiler through `go test -overlay`. We considered patch files, which
stop applying whenever a neighbouring line changes, and switches in the server, which would ship the bugs. A fast test checks that each
piece of text still occurs exactly once, so the list cannot rot unseen. A bug counts as caught only if the test passes without it,
and code that does not compile is an error and not a catch.

Two of the first 24 bugs survived the tests that we expected to catch them, and each got a test of its own:

- With every read barrier removed, the test of refusals passed, because its own set-up relied on a barrier to put the node in the state that it tests.
- A holder that returned a deposited rollback marker to a second process passed the simulation's scripted scenarios for markers.

## The longest gap

Only sites with a perfect link were judged, and a realistic workload has none. There were two ways to take a link out of a wait.
One is to excuse all the time in which the simulated link carried anything. But a site whose node has stalled keeps its link busy by
asking the other nodes, so the stall would excuse itself. We chose a fixed allowance, computed from the link's speed and round trip,
plus the times in which the link was recovering a lost packet ([the definition](../docs/reference/workloads.md#what-a-link-explains)).
Its weakness is that a satellite site with a full window is allowed several seconds, so a workload with only such sites gives a blunt figure.

The five sequential readers of headline.toml used to start at the same shard, and so shared the work of blending. They now start
800 shards apart. That makes the headline harder, so figures from before and after this change are comparable only with that in mind.

## A second round

An independent check of e63aae4 planted 52 more bugs, and 22 survived the tests that were run on them. All those in the Go code are now in the list, each with a test that was seen to fail.
They fell into two groups.

**The paths for long lists** begin at 256 and 1,024 receipts, and torture has 45 sites at most, so no random fault had ever reached them. The lab can now lower both thresholds, and the
memory for followed shards, and most schedules do. The direct tests go only through a node's reads, so that they survive a rewrite: a version's labels as the newest must equal
its labels by number, and what is kept must show in neither another state's labels nor the heap.

**What happens only after an operator acts, or two nodes differ,** had tests in the simulation but none on the host that joins it to the disk. A host that passed no saved doubt to the replica,
or told it that every marker matches, was invisible there.

One bug is harmless as it was planted. A follower checks, as it moves, that the state is still the object that it was made for. Without that check, a read that overlaps the replacement of the
state moves an old follower by the new state's changes. But a state is replaced only by a later one of the same log, whose changes are the right ones, or by nothing, which voids the
reader's barrier. The list has the harmful form in its place: a follower that later reads find again.

Two of our new tests first let their bugs through. Leaving a few uploads out of the sums did not change the labels, so the test now spoils a quarter of them. And a node that was
meant to have the last copies gave them away in the moment before it stopped, so the nodes that need them now start later.
