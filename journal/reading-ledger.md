# An independent reading of the ledger's changes

The changes to the ledger since 4ee6a8a were read by someone who wrote none of them, looking for ways to lose receipted data, give a
wrong answer or stop the cluster. Five defects were each proven by a failing test and then fixed. Each takes a forbidden act,
a real divergence or a refused write to the log.

## What was read

All at 7c04311, whole files and not only the differences:

- `internal/ledger`, with `replica`, `fence`, `witness` and `logstore`, the streams of `transport`, and `roster/change.go`.
- `internal/fsm/state`, `internal/disk/integrity`, `internal/disk/diskwatch`, `internal/cli/salvage`, and most of `internal/server` and `internal/fsm`.
- The parts of `internal/exchange` that decide what is hashed, saved and loaded, and `internal/base/canonical`.
- What `status` says: `summary.go`, `problems.go`, `assessment.go` and `status.go` in `internal/node`.
- The limits: `internal/network/guard`, `peer/peer.go`, the memory and export budgets of `internal/server/admission`, and the sites' and readers' routes in `internal/server/api`.

## What was found

Each test was seen to fail before its fix. The first four are in the seeded simulation or in `replica`, and the last runs whole nodes in one process.

**1. A founder could serve alone for ever, beside the cluster that it had grown into.** Found a cluster with one node and grow it to three.
Give the founder back its first disk and its marker. It is then its own majority, and takes the real members for strangers, whose logs were
never compared. They reached it ten times a second, and it never stopped, although docs/design/fence.md says that forks are found when they meet.
Nothing is committed without a sole voter, so any node that has committed more proves its disk to be old. It now stops at the first such message.
Test: `TestAFounderThatGoesOnAloneStopsWhenItHearsTheClusterThatItHadGrownInto`.

Comparing every stranger's log was considered, and not done. Two sides that each have a majority by their own lists would outvote each other,
and only a sole voter can know that it is the one that is wrong.

**2. `status` promised that diverged nodes would resume by themselves.** A diverged node never said that it needed an operator. So with all nodes
running and no two states alike, the headline was "It resumes by itself when they are back". The same was so when the node that could break the tie
had lost its disk or needed a snapshot. A node now works out whether a majority could still come to agree with it. The first fix also said so
in the second before a node was outvoted, when its stores were still open. The tests with real processes caught that, and it now waits for the verdict.
At first it waited only 2 s for one, unless the others were serving, so a slow election brought the false alarm back. The others now say whether they may yet get a majority.
Test: `TestNodesThatDifferSayWhetherOnlyAnOperatorCanDecide`.

A node that went down while contested, and came back after the others had trimmed their logs, waited for ever in the same way. It still waits,
but says so. Letting it take the snapshot would have cured the wait, but it may be the node that is wrong, and its state may then be the only record
of receipts that it gave. Test: `TestAContestedNodeThatCanNoLongerBeComparedKeepsItsStateAndAsksForAnOperator`.

**3. A stranger could teach a node the membership of another fork.** A node without a leader believes a stranger, and never unlearns a membership.
It now refuses one from an index that it has itself committed. One from a later index still cannot be checked.
Test: `TestAStrangerCannotTeachAMembershipThatTheLogRulesOut`.

**4. A follower that was restored with its marker made Raft panic,** if the leader had stayed in office. The review of the changed tests had noticed this.
The heartbeat that caused the panic proves that the disk is old, so the node now fences itself and catches up. It also counts a mismatch, so that the
alert fires, and so that the simulation and torture still fail if a fault in the fence ever leads here.
Test: `TestANodeThatIsRestoredWithItsMarkerUnderTheSameLeaderIsFencedAndCatchesUp`.

**5. `status` counted on a node that could not write its log.** The ledger tries a refused write again for ever, and the node goes on applying what the
others commit. The test of the disk ignores a lack of room, because the payload store reports that. But the store goes by the free bytes, and under a quota
or without inodes there are plenty. `status` said that the cluster could lose any node. Such a node is now stalled, and says why.
Test: `TestANodeThatCannotWriteItsLogIsNotCountedOn`.

## What was suspected, and cleared by reading

- **A false mismatch of states.** What is hashed is either saved, or rebuilt at a load from the slots and windows, whatever the moment of the save.
  No two rows of the archive share a key, and a forgotten era loses its rows and its sum in one batch.
- **A false mismatch of logs** after an override, a snapshot, a wipe or a restart. A node whose own log is replaced forgets its comparisons,
  and a peer's next process starts afresh.
- **The deposited marker.** No write is acknowledged after the marker is erased, a write under way is covered by its earlier stamp, and every report
  that can be answered in a roll call reaches the holder's custody.
- **Writing the log again.** Bad segments are set aside only after the record that replaces them is synced. A sector that cannot be read stops the start
  if it could hide the last record.
- **Replacing a damaged state.** The peer's state must be at an entry that this node has committed, with the same log hash, and never goes back.
- **`diskwatch` stopping a healthy node.** We found no order of the node's own opens, renames and removals that looks like a file changed behind its back.
- **The limits.** Every reservation is released by a deferred call. A cut answer is shorter than its stated length, or lacks its closing checksum.

## What was followed up afterwards

Another engineer took up what this reading had left. Each test was seen to fail before its fix.

**6. An override could make a node discard receipts.** A node kept its ledger only if it *knew* of commits beyond the override's log, but the commit index
reaches the disk only with the next write. It now compares its whole log. The price is that a former leader whose last entries were never committed
also waits for an operator. We chose that over copying the ledger aside and rejoining, because the waiting node, its message and `logitx node salvage` existed already.
Test: `TestAnOverrideDiscardsNoEntryThatMayHaveBeenCommitted`.

The same comparison had two worse faults. It looked only at the latest override, so a node that had missed two, or had followed a rival one,
discarded any number of commits. A membership now lists every lineage that it descends from.
Tests: `TestASecondOverrideDoesNotHideWhatTheFirstGaveUp` and `TestOfTwoOverridesThatKnewNothingOfEachOtherNeitherIsDiscarded`.

**7. A crash between replacing a damaged state and setting it aside made the next start delete it.** An empty file now records the damage before the switch.
Test: `TestADamagedStateIsKeptThroughACrashAtAnyMomentOfItsReplacement`, which cuts the power before each operation on the disk.

**8. A marker that was deleted under a running node was not noticed.** The node now looks every second, and writes it again. It does not do so on another device
than the one that it started with, since a backup might cover that. `status` then stops relying on the node.
Tests: `TestAMarkerThatIsDeletedUnderARunningNodeIsWrittenAgain`, and `TestAMarkerIsRestoredOnlyWhereItWas`, which came with the fix.

**9. A request for labels could refuse itself.** With 1,000 sites and 1,024 classes, the eighth of its reads found no room in the token's share of memory.
Such reads now wait for the others. A version's list was never refused, since no single reservation counts for more than a quarter of the budget.
Test: `TestTheLargestReadsAreServedToATokenThatAsksForNothingElse`.

**10. The peer port searched a stranger's certificate chain outside the pacing of handshakes.** No node's certificate has an intermediate, so they are now ignored,
and the only key that is used is the authority's. We did not measure what the search could cost. Test: `TestACallersIntermediateCertificatesAreNotLookedAt`.

**11. Two alerts could stay silent.** All 22 rules load in `promtool` 2.42, and `make check-alerts` now tests the important ones. `LogitxNoRoomForUploads` needed a refusal
in every minute, which a quiet exchange does not have. `LogitxReplicasDiffer` missed a mismatch that was found before a node was first scraped.

**12. A fork could be outvoted by a majority that was no longer there.** `TestAnOperatorChoosesBetweenTwoForks` failed once on a busy machine. The shorter fork could not yet tell
that the logs differed, and reported that a majority shared its *state*, counting a node that had since died. The longer fork took that for a verdict on the logs, and stopped for good.
It kept its disk, but the operator could no longer choose it. A verdict on the logs now counts only from a peer that knows them to differ.
Test: `TestAVerdictOnTheStateIsNotTakenForOneOnTheLog`.

**13. A clean reboot could leave no deposit.** `TestACleanRebootBesideADeadNodeIsNoOutage` failed once on a busy machine, and once in about 200 runs that were crowded onto four cores.
In that run the node had stopped without trying to deposit its marker. We infer that the SIGTERM which the test sends at once was handled before the announcement, by another thread.
A stopping node now waits 250 ms for the announcement. That makes the race unlikely, not impossible. `deploy/logitx.service` sends no SIGTERM until the node has gone, and so never had it.
Test: `TestAnAnnouncementThatIsOvertakenByTheStopStillCounts`.

## What is suspected, and has no test

- A node that is outvoted while it runs goes on looking after its ballast, which is a write to a disk that it promises to leave alone. No data is touched. That was true, and is [fixed](bugs/KNOWN-C12-outvoted-node-writes.md).
- `diskwatch` and the check of the marker need stable inode numbers, which some network and FUSE file systems do not give.
- A node whose log had forked unnoticed, and is no longer than an override's, still discards it if it was down during the override. That was true, and is [fixed](bugs/KNOWN-B2-forked-node-discards-its-ledger.md).

## What was not read

The Spin model, the links of `transport`, the rest of `roster`, the administrator's routes, and the Python client. The payload store, the copies,
lost uploads and quotas had another reader.
