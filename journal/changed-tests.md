# Tests that were changed

When a fault test fails, the system is to be fixed. A test may be replaced only if it was wrong, by one as strict, and someone who did
not make the change checks it. This is the record of that check. It covers the changes that their authors reported, and those found
by reading every commit that took lines out of a test, the lab, the checker or a workload.

## An independent reading of the changes since 14aac4f5

A script listed the declarations of 14aac4f5 that differ at 35931321, apart from moves and renamed words: 353 in test files, of which 22 are tests whose name is gone, and 188 in the lab and the checkers.
Someone who changed none of them read those differences, the longest only in part, and ran no test. Tests added since, including the successors of deleted ones, were not read.

**Verdict.** It found no time limit of 80eb5a67 raised, no replaced seed, and no passing test that is now expected to fail. These are weaker or easier, and the sections below have the details:

- The generator's sites that never rest begin with a standby connection, which flatters an early failover. This has since been undone.
- A crowded shard's reads may take 35% while uploads are late, not 10%.
- The tests of `exchange` and the simulation run without the race detector.
- API-5's half on a site's kind, and RULE-20's three tests, are gone. All were expected to fail.

These changes had no entry:

| test | change | verdict |
| --- | --- | --- |
| `TestReadsGetTheIdleLinkOnlyWhileAStarvedPeerIsNeeded` | One assertion is reversed. A node that is itself starved now gives reads the idle link, since it took its own pauses for a narrow link. | Another rule, so not comparable. |
| the simulation's `checkProcess` | It allows a mismatch in a node whose marker was put back, which is a new fault. | As strict for the other nodes. |
| the simulation's old seeds | `replaceDisk` can draw more numbers, and half of the runs have recollections. | A seed may name another history. |
| the checker's `checkNumbering` | It counts versions from the start of the record's incarnation. | The same for a cluster that was never restored. |
| `TestBecomingAnyListAgreesWithNaiveTwinOverManyGenerations` | Trimmed networks too must have reads with pools. | Stricter. |
| `TestEveryRouteAgainstEveryRole` | It has the users' roles, and a revoked administrator. | Stricter. |
| `test_the_whole_network_with_hostile_names` | It pages through the 634 sites, as the table now does. | As strict. |
| slow tests, and those that start processes | They are skipped under `-short`. | The same without that flag. |

## Undone

| commit | change | why it was undone |
| --- | --- | --- |
| eee2ba3 | `test_satellite.py` began with 16 shards and 2 models, not 20 and 3 | Reported. The test had never failed, and the cut only saved time; less work meets fewer faults. One run with the full work passed in 142 s, with 30 kills of the clinic, 34 of the leader and 19 outages. |
| 1d3871b | after `overloaded`, `test_network.py` timed the next upload, not the next request | Not reported. A client that polled or looked up during the wait would have passed. The old assertion passed 6 runs of 6. |
| 52adc7f | `test_fixing_revisions` went with its function, now that the cluster numbers models | Reported. Four of its five cases live on in `exchange/models_test.go` and `test_restore.py`. A new model that draws the very revision of the last did not, and is back as `TestANewModelWithTheSameTagByChanceComesLast`. |

## Found weaker

3e9ba81 (reported) changed how the lab finds the leader. It had to: `serving` is now false when too few nodes have room, and a fault aimed at
the leader would have hit a node at random. But with any disk full, its `leads` took a node's own word, without a sound majority.
We filled the leader's disk, isolated it, and asked at once. `Leader` named the isolated node in 4 tries of 4, and before that commit in none.
Torture draws full disks and isolations together, so such a fault could miss the real leader. No verdict rests on it, and runs with no full disk are as before.
`status` now has `readable`, which means what `serving` did, and the lab asks for that.

An independent check of that change, 1252ccf, finds `Leader` exactly as strict as at 7ac417b, with and without zones. `readable` asks for a leader and
either enough sound nodes with room, or enough sound nodes but too few with room. The nodes with room are among the sound ones, so that comes to the old
`serving`: a leader and enough sound nodes. We gave the old and the new `summary.go` the same 200,000 random clusters, each judged with zones and without,
with nodes down, catching up or full. The old `serving` and the new `readable` never differed; in 70,815 of the 400,000 the new `serving` did.

## Tests that were wrong

The dashboard's test failed once. With two nodes of three killed it expected "1 of 3 nodes are sound". The last node says that for 2 s, until it counts itself out of touch, and
the page asks every 2 s. Since daa2cce the test expects what lasts: "0 of 3", "node1 is waiting" and "node2 unreachable". A review timed the two states on real processes, and found it as strict.

A heavy run of the independent check on e51fa92 shared its machine with three other runs, and saw six requests refused late. Its recorder was late itself: a timeout of 8 s fired after up to 12.6 s,
and five of the refusals were logged 3 to 4 s after the node had gone back to serving. That does not clear the node, so the run stays failed. Heavy runs now have the machine to themselves, with the same seeds,
load, faults and limits. A review that had no part in either found that as strict, provided that the rate is no lower and the next result stands. What is lost is an accidental test of nodes that are short of processor time.

A new rule of the check, that a cut-off node does not just hang up, failed in its first draft on 34 frames. They had crossed the close of a kept HTTP/1.1 connection, which no node can answer.
Its author then excused any silence in a cut's first 5 s (3ed33b9). A review found that far too wide: a node that dropped every upload for 5 s would have passed.
Since 99483bc only an unanswered close of a reused connection is excused, or a refused connection while the node was down. The request is sent once more, and must have its reason within 5 s of the first send.
A second review, by reading, found that as strict a test of P4, with two remarks. The resend could hide a hang from the rule on retries beside full disks, which is mended as it proposed.
And a resend that outlasts a fault escapes the rules that end with the fault, which is left. No test covers the resending itself.

## Made stricter

ceb88ba put the zone that `zones/lose` loses for good into the record. The old test was wrong: it timed a gap in which that zone was
dead and the leader, in a second one, had been killed. But the new record also gave the zone the usual 10 s to return after its nodes
had been removed, which excused any gap when the next zone was wiped. Since f624a19 a removed zone gets no such time. The seed that had
failed and eight more passed, with gaps of at most 0.3 s.

A second, independent check agrees with f624a19. It can only shorten the time that is excused, only `zones/lose` sets `Removed`, and the
faults, limits and seeds are the same. It asks no more than is promised: once the lost nodes are removed, the new node and the third zone
are a majority. On a record made by hand, the second zone's wipe was excused for 10 s before and is not at all now. Since aa55bc8 a unit test covers that.
`logitx torture --seed 1000000000 --only zones/lose --runs 3` passed, with gaps of at most 0.2 s.

## Reported, and kept

| commit | change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- | --- |
| 7c7fd27 | which exits of a node count as crashes | Yes. A node that was given a failed sync and took a moment to stop was blamed if the fault had been lifted by then. | Stricter. Any exit during the fault used to be excused; now only that of a process whose sync really failed. |
| dfee969 | the simulation's `awaitAnswers` also asks each ready node itself | Yes. It failed a node that the random load had not asked. | Yes. The limits are the same, and a receipt and a read are still required of every node. The gaps that it reports no longer include the wait for the load. |
| be7171c | the simulation plans no replacement among two voters | Yes. The one voter left is no majority of two seats, so the ledger must refuse (`grant` in `replica/leader.go`). | Yes. The old demand could never be met. The change was made before the test's first commit, so only the result could be checked. |
| 9ae3636 | `too_old` for an upload that never counted | Yes. Once the row below a kept revision is forgotten, a node cannot know which revision that row had. P1 asks for "too old to tell" there. | Yes for an upload with a receipt, whose rule is unchanged. For one without, a later revision must have been sent a horizon earlier; the new test shows a refusal on each side of that. |
| 2305bef | with zones, the checker counts a majority among the voters, and `bench` excuses a gap when a majority of the zones have a faulty node | It did not know zones. Counting all nodes would have blamed a ledger that rightly went on without its non-voters. | Unchanged without zones. With them it asks what P4 promises, and no more: failed nodes in two zones excuse a gap even if they share no slice. The checker does not know the slices, so a receipt given with too few keepers is found only if its payload is then lost; the simulation checks that directly. |
| aacdb8e | an isolated node is also cut off from nodes added later | The fault was: it was recorded as an isolation and was not one. | Stricter. |
| 3b88fc5 | the crosscheck's probe past the horizon waits on a replaced receipt, and takes the true answer as well as `too_old` | Yes. A site's last receipt in a shard is never forgotten, and no promise says that it must be. | Yes. A denial or a second receipt still fails, and a replaced receipt must still become `too_old`. Made before the probe's first commit. |
| bc4f62c | in the crosscheck's `flap`, each of ten pauses is a fault of its own | Yes. P4 gives 3 s after each pause, and the old record gave them once for all ten. | For what is promised. No shard may go 3 s without a receipt, across pauses too. The rule that every other node serves 3 s into a fault cannot apply to pauses this short. Made before the scene's first commit. |
| 8188d72 | the payload store's crash test and the ledger's cluster tests reuse files through `memdisk.Clonable` | Yes. It could hang in Pebble v2.1.7: `MemFS.ReuseForWrite` holds `cloneMu` for reading and calls `Rename`, which takes it again, so a `CrashClone` in between blocks both. A loop of the two calls, with no code of ours, hung after 11,057 reuses; wrapped, it finished all 200,000. A real disk has no such lock. | Yes. Limits, seeds, workload and points of failure are the same. Wrapped or not, a reused file is overwritten from its start and keeps its old tail, and a crash loses an unsynced write or rename. The handle can now be read too, which neither store does. `MemFS.Link` has the same flaw and is not wrapped; these tests do not call it. |
| 52adc7f | the test of a model made during renumbering holds `/models` open, not `/receipts` | It held a request that the client no longer makes for this. | Yes. The model is still made while the numbering is under way, and the counts must still be 3, 4 and 5. |
| 52adc7f | the test of a restored box past the horizon waits until every node has forgotten, not one | Yes. Each node forgets when it next saves, and until then gives the true receipt, which P1 allows. | Yes. It still demands `too_old` alone, and that the later model holds the shard with two receipts in all. The wait also requires every node to forget. Made after a failure and before the test's first commit, so only the result could be checked. |

`TestRandomFaultsWithZones` failed on new seeds because a zone's new voter was sound before it had its vote. That was fixed in the
ledger (9653bd7), and the test was left alone. Since its first commit (2a87ad4) it gives a cluster 2 more simulated minutes to finish
moving slices, for which no time is promised, and never loses both voters of a zone that is handing on its vote, which
[the design](../docs/design/overview.md#zones) lists as a limit. Runs without zones are as before.

## Not reported, and kept

| commit | change | verdict |
| --- | --- | --- |
| eee884f | `TestASlowLinkAsksBeforeItSendsAgain` loses the answer to the first upload, not the fifth | The client changed on purpose in that commit: it no longer asks when answers flowed right up to the cut. With the fifth, the outcome depends on timing, though it passed 20 runs of 20. `TestACutAmidAnswersNeedsNoLookup` has since been added for the side on which the client does not ask. |
| a9231e6 | a repair test waits for the lag to show, where it looked once | As strict: the lag is still required, and `Whole` must still be false, now later. |
| 014e027 | the test of pins at peers repeats a try in which the pin came late | Stricter. It looked at a flag; now the payload must outlast a collection, which without a pin it cannot. |
| 8e135ba | the checker's own test reads compact labels in 1 read of 50, not 1 of 3 | No easier to pass: every planted bug must still be found, from fewer reads. |
| 8078eaf | the checker stops counting majorities at the first change of members | No earlier run had such a change. It is a gap: after one, an answer without a majority is noticed only if it is wrong. |
| 7c7fd27, 8078eaf, 3a839fe, 592fb20 | more draws and scenarios in torture | They only add faults. A seed names another schedule after each, so a seed is of use only with its commit. |
| 4991248 | a test of saving with two zones out fences both nodes, where one was cut off | As strict. Neither may be counted, and the cut-off case follows with its own error. |
| 75ff085 | in the naive twin's test, different identities no longer share a digest | Needed for the new check that a payload is in use through its window, which a shared digest would satisfy by chance. |
| e3ac180 | after fuzzing the API, the test lists the sites, where it waited for a healthy status | Weaker, and not a fault test. The list still needs a majority, so a cluster that stopped serving is noticed. |
| f719a60, 1d3871b | tests moved to other files | The failover tests are the same line for line. The Python tests keep their names, but for one that a test of a real restore replaced. |
| a22c697 | the payload store's random histories have 18 seeds, not 12 | Stricter. The first 12 make the same draws and have no lanes; the new six have three. The checks are the same. |
| e8981ee | the test of the search for the highest load | Stricter. It must end within 5% below the limit and never above it, where 6% to 20% were allowed; with one more case, and with and without short trials. |
| 0dbbab5 | the crosscheck takes `too_old` for a receipt, a fate or a list | As strict. It does so only once the horizon can have passed, which in the two earlier exchanges is a week. Four planted faults show that an early one is found. The order of a list is now checked too. |
| 0dbbab5 | the crosscheck has 15 minutes to settle, not 5 | As strict for what is promised. The cluster must still be healthy within 90 s. The rest bounds the checker's own reading back, which now includes every shard's uploads from every node. |
| 3e9ba81 | the tests of copies with real processes can have zones, and several frames in a request | As strict. The earlier tests still have no zones, send one frame to a new shard, and note every receipt; the limit is the same. |
| 6dd0504 | the crosscheck judges backups, restores, full disks, and requests that were under way at a cut | Stricter. No limit, scene, rate or random draw changed, and backups and small disks come only with their flags. In the first history a version's place and its number are the same, so the rules on receipts compare what they did. |
| 6dd0504 | to settle, the crosscheck takes the number of shards from the cluster's list, not from its own record | As strict in effect. The judge checks the length of every list but an exchange's first, and settling asks for two. |
| 6dd0504 | the crosscheck's own test also takes backups, and restores one | Stricter. The load and the limit are the same, every earlier fault is still planted in the first history, and there are ten more. |
| 701e95a | no test changed, but a cut-off node now ends a response at its first refusal | A gap as of that commit. The crosscheck records the frames behind it as unanswered, and its limit of 5 s is met by quick silence too. `TestACutOffNodeEndsTheRequestsThatItHasBegun` does require the last line to be `no_quorum`. |
| ab9f1f4, daa2cce | the test of pins at peers shares its body with a new one; the ledger's test machine records `Replaying` | As strict: the same asker, holder, waits and assertions. No limit or seed changed. |

## The changes that came with quotas, lost receipts, replica checks and clean reboots

Someone who wrote none of them read every change to a test, a checker, the simulation and torture from 4ee6a8a to 7432486,
and every commit in between that took lines out of a new test.

### Undone or tightened

| change | what was wrong with it | what it is now |
| --- | --- | --- |
| After a failure at 600 seeds, the simulation's `fork` let 100 ms pass before it restarted the restored node. | The failing case was indeed impossible: a heartbeat from a dead process reached a later process of its peer, and no socket does that. But the pause changed the timing, and also dropped every other message in flight. | No time passes. Only what the dead node had sent to the dead node is dropped. The tests of forks pass with `-seeds 600`. |
| Two scripts about deposited markers had such a pause too, which was not reported. | They do not need it. | The pauses are gone, and the tests of markers pass with `-seeds 600`. |
| The lab's checker excused a lost receipt once a majority of the disks had been lost at any earlier time. | P1 holds again for uploads that are sent after those disks are back. | The loss must fall after the upload was first sent. The test has that case; its earlier case of a fair loss was this very one. |
| The crosscheck excused a shard that was emptied for room if one full-disk fault had begun early enough and one had ended late enough. | They did not have to be the same fault, so all the time between two such faults was excused. | Each of the three generations before must overlap a full-disk fault. |

### Kept

| change | was the old test wrong or outdated? | is the new one as strict? |
| --- | --- | --- |
| A withdrawal expires what is past the bound, in both checkers and in the naive twin. | Wrong. They required a version that breaks P2. | Stricter, with a planted bug and a probe. |
| `too_old` is excused for the content of a withdrawn site, and for earlier labels that need it. | Outdated: a withdrawal now frees that content on purpose. | Yes, for what is promised. Lists and newest versions are never excused, and a probe shows that other sites' content stays. |
| Both loads have an ample quota, and `over_quota` counts as an answer. | Quotas are new. | Yes. Each such refusal must be justified, which under that quota none can be. |
| The crosscheck's good frame has the highest revision that is still allowed. | Outdated. | Stricter: 2^53-1 is a new case that must be refused. |
| A single node that lacks payloads must refuse, and the tests of `GiveUp` are replaced. | Wrong. They required a node to serve on a private belief. | Stricter. Torture also still fails on any lost receipt, through `whole`, whatever the checker excuses. |
| The simulation uses the real accounting of payloads. | Its stand-in could not show the defect. | Stricter in the existing runs. The excuses for rotten, resent and restored payloads apply only to payloads that a new run has rotted. The rules on one history are off only in scripts that fork on purpose. |
| The longest gap covers sites with links. | It left them out. | Stricter. |
| The test of full disks allows two more generations with nobody trying, not none. | Outdated: one refusal now ends a generation. | Yes. The generation under way and the one that records the last try may each end. Recovery is now required with one site, and the transcript has the exact rule. |
| Tests of a failed read at the start fail five reads, not one. | One failure is now retried in place. | Stricter. |
| The tests of connection limits were moved to `Port`. | The type is gone. | Yes. The check that closed connections are forgotten now runs after every test of the port. |
| Torture draws more kinds of faults and has more scenarios, and markers are elsewhere. | No. | They only add. A seed is of use only with its commit. |

### Gaps that remain

- **Torture makes no challenge once a bit has been flipped, or while only some reads of a disk fail.** Challenges are new, so nothing
  became weaker, and no `status` can know of damage that nothing has read. But the skip lasts after the damage has been found, when
  `status` does know. Only unit tests cover that. A silent fault also gets 3.5 s to be noticed.
- **A challenge can make a schedule outlast its load**, though the load is 9 s longer. The last faults then meet no uploads and no
  limit on gaps, and only the canary shows that the healed cluster goes on.
- **A node that is restored together with its rollback marker, while its leader stays in office, stops with a panic in Raft**
  ("tocommit is out of range") and not with a diagnosis. The simulation shows that at its first seed, 2 s after the node was killed. It breaks
  an [assumption of the fence](../docs/design/fence.md), and the node answered nothing, but no test covered it.
  The node now [fences itself and catches up](reading-ledger.md).

## The changes that came with calibration and the vote

Someone who wrote none of them read the reported changes, and the lines that were taken out of the other tests of processes, clients and checkers, up to cdf2775.
The tests of `blend`, which were rewritten with the rule, were not compared line by line.

### Tightened

| change | what was wrong with it | what it is now |
| --- | --- | --- |
| The crosscheck's keepsake compared a site's bytes for each receipt, not its `used_bytes`. | The old check was indeed wrong: the probe adds an upload each time, so its second check in one history had to fail. But the new one took both figures from the same answer, and would have passed if an upload had gone from both. | Each figure is divided by the number of uploads that the shards themselves show. The crosscheck's own test now checks twice in one history. |
| After failures in torture and the crosscheck, both checkers let a slow answer say that its model had no score, if that score could have lapsed meanwhile. | The rule was right and the node was wrong: it advised the site to send the predictions that it had just sent. It now answers `stale`, so the excuse could only hide a return of that defect. | The excuse is gone. A slow refusal as `stale` may have been scored. The crosscheck's count of the scores of generation 1, mended in the same commit, is kept. |
| `test_weights.py` no longer looked at what a sound site is told, and took any advice with the word "validation" for an unscored one. Not reported. | The new rule needed neither change. | Both are checked exactly again. |

### Kept

| change | was the old test wrong or outdated? | is the new one as strict? |
| --- | --- | --- |
| When vanished sites return, hospitals may be moved. | Outdated. Moving nobody leaves the hospitals uneven, against the new goal. | Yes, for what moving costs: nobody may fetch a shard, no clinic may move, and the spread must end exactly even. A new test requires that nobody moves where the goal is met. |
| The state's pinned hash, the transcripts of scores and caps, and the one-hot labels in `TestExchanges`. | Outdated. | Yes. The hash must also cover each new kind of row, and the old labels must be refused. |
| `TestManySlotsAreKeptApart` lifts its sites' caps. | Outdated: a clinic's cap is now 8. | Yes. The caps are what they were, and so are the assertions. |
| `test_lost.py` expects a quality weight of 32, and calibrated labels. | Outdated. A lone model is at the bar. | Stricter. A lost score would give 0, and the calibration's id must be kept too. |
| A broken site that is alone on a shard gives labels, and beside a sound one the labels are judged by AUROC, not by value. Not reported. | Outdated: the least weight is no longer none, and the sound model is calibrated. | Looser by need. Both checkers recompute such labels bit for bit. |
| A site is no longer told "capped at 16", so its positives are compared instead. Not reported. | Outdated. The advice went when every site came to have a cap. | Yes, for what is left. |
| The demo has a liar, and torture has hospitals and scores. | No. | They only add. Torture's faults come from the same draws as before. |
| The first draft of `TestPredictionsAndFiguresSurviveRestartsAndAWipedNode` expected a warning of an honest clinic. | Wrong, by its author's account. | It was changed before its first commit, so there is no earlier test to compare. |

### Gaps that remain

- **The lab's checker recomputes a version only if each of its receipts was in some list that was read,** since weights no longer follow from an upload.
  It counts the others in `versions_unchecked`, and torture asks only that some version was checked. The crosscheck excuses such a version only in the exchange with a short horizon.
- **Under load, neither checker knows the bar.** A quality weight that is wrongly low would pass there. Only the probes and the transcripts have the exact weights.
- **The dashboard may have 1,268 elements with 634 sites, not 634.** This was not reported, and is no fault test. It still rules out an element for each shard, or a row for each site.

## The replacements that made the suite pass, and the checkers' rules on scores

The writer of the [second independent check](independent-check.md#the-second-check) read these, and wrote none of them.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| Both checkers let a slow answer say that its model had no score (4ba159c, 7af12a2). | **No.** The rule was right, and the node was wrong. | **No,** and it was rightly taken out again (e2b6085). The excuse was narrow: in one run it applied to none of 9,517 answers. But it covered exactly a defect that was still in the node, which the next runs found. |
| A slow refusal as `stale` may have been scored (e2b6085). | Outdated, since the node now answers so. | Yes. It holds only if more generations than the bound can have passed during that one request, and the receipt's calibration must still be that model's exact fit. |
| In generation 1 the crosscheck counts all of a site's earlier scores (4ba159c). | Wrong. It compared with the end of a generation 0 that never was. | Yes. Until generation 2 has been seen, every earlier score can be of the current one. |
| The keepsake divides by the uploads that the shards show (9cbe6d9). | Wrong, as said above. | Yes. The divisor now comes from other answers than the figures. It passed after four restores and an override. |
| The test of the scrub repeats the removal of `damaged/` (f6869b5). | Wrong. It raced with the node, in a step that asserts nothing. | Yes. Only "directory not empty" is repeated. |
| `TestFullDisksAreToldApart` saves again if a peer was silent for 1.5 s (f6869b5). | Wrong. It assumed a timing that a busy machine does not give, and the refusal was right. | For what it is named for, yes. It would no longer fail at once if a full node fell silent now and then; the crosscheck's faults with full disks ask for answers throughout. |
| The test of floods runs after the other Go tests, not beside them (1cba017). | Partly. Its limit of 5 s depended on what else ran, and the docs promise nothing when the processors are full. | **Not quite.** Its floods and limits are the same, but it was moved after a failure, and to an easier setting. The node was also [made faster](caller-limits.md#a-reader-that-had-no-answer), and the failure is on record. No test now floods a node that is short of processor time. |

## The changes that came with slow nodes, overload and reads of what has changed

Someone who wrote none of them read the reported changes, and every change that this work made to an existing test, the checkers, the recorder
and torture, up to 2b96168. None weakens a test. They were judged by reading, and not run again. The checkers' rule on
[lapsed scores](independent-check.md#a-lapsed-score) was replaced afterwards.

| change | was the old test wrong or outdated? | is the new one as strict? |
| --- | --- | --- |
| The test of the scrub rots `*.log2`, and the test of another format renames a log to format 1 (a0fe183). | Outdated: the log's format is now 2. | Yes. A new test also requires that the refused directory is untouched. A log of a *later* format is no longer tried. |
| The script of `TestSavingAndLoadingChangeNoOutcomeAndNoHash` has five sites and more kinds of commands (7f2bc1c). | Outdated. It left out the new commands. | Stricter. Its 12 seeds of 1,500 commands now play differently, but the four old situations must still arise, with six more and two more checks. |
| The test of an override by another fork sets `Forks`, not `Fork` (bb02fe6). | The field is gone. | Yes. The position and the assertions are the same. |
| Half of torture's random schedules gain narrow links or starved processors (11ad89d). | No. | Stricter. They have their own random stream, excuse no gap, and give `status` no more time. Challenges count such a node as untroubled, so a seed may strike another node. |
| `TestTheLeadLeavesASlowNodeAndStatusSaysWhy` gives the starved node a third of what it needs, not 0.02 cores, and asks that node for the status (11af603). | By its author's account, 0.02 cores stops a node under the race detector, so that it is no longer a slow node. The failure also showed a defect, which was fixed. | **It cannot be compared,** since it was changed before its first commit. It is sound for what it is named for. See the gaps below. |
| The gate's tests set `MinBytes` and `MaxBytes`, and pass a time to `Free` (e31c083). Not reported. | The signatures changed. | Yes. The room is still one byte, and the assertions are the same. |
| The test of a score that is pushed out during a stall passes its own barrier (8ed5746). Not reported. | The signatures changed. | Yes. The node stalls at the same place, and the assertion is the same. |
| The lab's readers ask for what has changed in a list, and the recorder takes the list that they rebuild (91cb8c9). Not reported. | No. The workload follows the client. | Yes. The checker still gets every line of the whole list, also one that is listed twice. The crosscheck is unchanged, and reads whole lists. |
| After `zones/full-disks/6` failed, the node was changed (1ed0294). | No. | The test is unchanged. |

### Gaps that remain

- **The test of a slow leader does not show that its peers report it as slow,** since it asks the slow node itself. Nor does it cover a node that is starved almost to a stop.
- **Seven random schedules broke the limit of 3 s on gaps during this work,** by their authors' accounts: 6 of 30 with the new faults, and seed 910656319, whose gap was 5.3 s.
  The shared 32-core machine had a load of 160 to 300, and 22 of 22 schedules passed at a load of 110. No limit was changed. But passing on a quieter
  machine does not show that the load was the cause, so these count as failures that have not been explained.

## The ports from HTTP/2 to HTTP/1.1

None of these tests had failed. The nodes [stopped serving HTTP/2](caller-limits.md#only-http11), so each test that spoke it was ported, or removed if it had
an HTTP/1.1 twin or tested code that is gone. The floods' limits are unchanged: 400 MB, and 5 s for an honest answer. An HTTP/2 connection could hold 16 requests open and
an HTTP/1.1 connection holds one, so a flood that held requests open now has 16 times the connections. This list is its author's. An independent check follows it.

| test | what became of it | why |
| --- | --- | --- |
| eight floods "zero window, ..." (no token, ever new connections, unknown token, labels twice, version lists, the largest shard, exports) | They are "unread answers, ...", with the same tokens and paths. 6,400 connections (1,600 for the largest shard) each send 32 requests and read nothing. | A full TCP window stalls an answer as a zero stream window did. That is 204,800 requests, against 100,000. Each flood must reach the same limit as before, except that `anonymous_streams` is gone, and the first must reach `public_connections`. |
| three floods "zero window, declared trailers ..." | They are "declared trailers ...": a chunked request that declares 3,500 trailers and sends no body. | HTTP/1.1 has no compression table, so the second keeps only its ever new connections and the ordinary request that comes first. |
| "pings with unread replies" | It is "unread answers that net/http gives by itself": `OPTIONS *`, on 4,000 connections and not 1,000. | That is the request which no handler sees. 1,000 such connections would reach no limit. |
| two floods "rapid resets" | A thousand requests are sent, and the connection is reset. | That is the only way to cancel a request in HTTP/1.1. |
| "unfinished HTTP/2 frames of a megabyte" | It is "unfinished lines of a megabyte". | The request line is the unit that net/http would buffer. |
| "idle connections" | The 12,000 connections finish a handshake and send no preface. | |
| every flood that finishes a handshake | Its TLS records have the full size from the first one on. One flood is new: "unfinished headers in one record with a request". | A large record is read whole, so that a header can hide behind a request. |
| the honest "reader over HTTP/2" in every flood | Removed. | "A reader of labels" makes the same request on a new connection. |
| "the dashboard loads with no token" | It asks for all files at once, on as many connections. The check that there are at most 12 files is gone. | So is the limit. |
| the floods at a node with an empty disk | The same ports. The first two have 12,000 connections, not 4,000 and 1,000. The cheap connections that turn costly are 1,600, not 1,200. | 12,000 is what the open-file limit of the test allows, and seven times what the port holds. 1,600 cheap ones just fit. |
| `TestANodeWithAnEmptyDiskRefusesEverySiteWithAReason`, `TestSlowReadersLeaveRoomForAnExport`, `TestUploadsOverHTTP`, `TestACutOffNodeEndsTheRequestsThatItHasBegun`, and the five tests in `api/deadlines_test.go` | Each ran over both protocols. The HTTP/2 half is removed, and the other is unchanged. | |
| `TestTheLargestReadsAreServedToATokenThatAsksForNothingElse` | Its 16 calls at once use 16 connections, not one. | HTTP/2 only saved it handshakes. |
| "http2 takes one small window" and "http2 does not reset the stream right behind the refusal" | They are "a sender that listens gets the whole refusal before its body is read". It allows 512 KiB of 7 MiB to be sent, not 70 KiB. | The sockets' buffers take the place of the window. The 250 ms are checked by the HTTP/1.1 test beside it, as before. |
| `TestAnOverdraftEndsWhenMemoryIsReallyUsed`, and the two tests of the idle timer | Removed with their code. | net/http's own idle timer is used again. |
| `TestSitesThatHangUpTogetherDoNotPauseThePort` | The port forgets each connection, which is never closed. The assertion is the same. | Handlers are no longer counted. In HTTP/1.1 a connection is closed only once its handler has ended. |
| crosscheck: half of the busy exchange's sites, the brief exchange's callers, the passing readers and the probes' site `a` | They speak HTTP/1.1, like its other clients. The reset of a stream is no longer told from the close of a connection. | No rule of the judge changed. The brief exchange's tokens still share connections, but one request after another. |

### An independent check of the ports

This check and the three below were made by someone who wrote none of the changes, from the whole difference between e63aae4 and 3af7825.

| change | is the new form as strict? |
| --- | --- |
| The floods of declared trailers, also at an empty disk | **It was not, and that hid a defect.** A handler refused the ported request and closed its connection within two seconds, whereas no handler saw the old one and the node had to hold it. They now send `OPTIONS *`, which is held, and the refused request is a flood of its own. **"declared trailers after a token" then took 644 MB in both of two runs, against the limit of 400, and was left failing** (it passes since such a connection is charged for what it has received beyond its requests). `endRequest` charges a connection with a token nothing for what was read ahead, and no handler charges it later. In a trial that charged it, the peak was 220 MB. |
| Unread answers to an unknown token, and at an empty disk | **It was not.** Their 32 refusals take 12 kB, which the socket holds, so no answer ever stalled. They now send 500 requests, and pass. |
| The other floods of unread answers, and the one that replaces the pings | Yes. Their answers are more than the socket holds, and their limits are the same. |
| Rapid resets | They are lighter, since a reset now ends all of a connection's requests. HTTP/1.1 has no cheaper way to cancel a request, so the old attack no longer exists. |
| Lines of a megabyte, idle connections, full-size records and the dashboard | Yes. Only the limit on streams is gone. |
| The honest reader over HTTP/2 | **Not quite,** since each round made one call fewer on a new connection. A second reader of labels now makes it. |
| The tests that ran over both protocols, and the 16 largest reads | Yes. Their HTTP/1.1 halves have the same limits and assertions. |
| The refusal that allows 512 KiB | Yes, for what still exists. About 250 kB are sent, which the sockets hold. With `timeToHangUp` set to 0 it fails, after 7 MB. |
| The tests of the overdraft and the idle timer | Their code is gone. No test shows that the node sets `IdleTimeout`, but the old ones also tried only the timer itself. |
| `TestSitesThatHangUpTogetherDoNotPauseThePort` | Yes. It fails if a protected connection is counted as lingering. |
| The crosscheck's clients | Yes. Its judge and its workload are the same, and the exception that was removed matched only an error of HTTP/2. |

## The changes that came with the vote on agreement, and with hospitals that yield

Both checkers were changed from consensus.md and api.md alone, without reading the server.

| change | what is checked now |
| --- | --- |
| Both copies of the rule have the new voices and the new vote. | Labels are still compared bit for bit. The worked example's labels are those of the document. |
| A clinic's pool no longer depends on the number of hospitals. | Only its region's pool is accepted. The planted bug "pools by region beside hospitals" is now right, and "puts all clinics in one pool" replaces it. |
| A hospital's positives may be lowered to 1. | Only with a quality weight of 0, a possible score that is blind in that class, and five clinics whose median can have been more than 20 lower. Neither record shows that a hospital had to yield; the crosscheck's probe holds a real cluster to the exact rule. |
| The crosscheck's hash of a list no longer covers the positives. | Every distinct line is recorded with its positives, which are checked against what was sent and may never change. Older records cannot be judged again. |

Three bugs that were planted in the lab's random model were not found: yielding with no score, to too few clinics, and to clinics that are no better.
The likely reason is that its records nearly always leave room for a score and for five better clinics. `TestWhenAHospitalCanHaveYielded` has those cases at their exact limits instead.

## The changes that came with the table of health

The replica no longer judges its own disk or its stalls; package `health` does. The first three rows follow from that.

| test | change | what is checked now |
| --- | --- | --- |
| The simulation's nodes | Each runs the real `health.Judge` at every tick, on the age of its simulated sync. | `TestSlowDiskSetsNoPaceAndLosesTheLead` and `TestFailover` are unchanged, and every random seed also meets the judge. |
| `TestALeaderThatKeepsBeingStoppedHandsOver` | It gives its stalls to that judge, since `Replica.Stalled` has gone. | The stalls, the times and the assertions are the same. |
| The nodes of package `ledger`'s tests | Each runs a real `health.Table` over a real `diskwatch`. | `TestLeaderWithStalledDiskHandsOver` is unchanged. |
| `TestRepairGivesWayOnlyOnABusyDiskThatReceiptsMayNeed` | It tells the pace whether the node is busy, where it gave a sync's time. The limit of 150 ms has moved to `health`. | The same three cases. |
| Torture's random schedules | A third get a `blackhole` on top of their faults, from a stream of random numbers of its own. | No fault was taken out. A test keeps seed 940041 as it was. |
| The planted bug "a single read takes no turn" | It gives each read an admission of its own, since a read is now handed its turn. | The same test must catch it. |
| `TestMovesStayRareUntilTheBacklogIsGone` | Removed with the client's `moveIfCrowded`, whose moves it counted. | A client no longer moves of its own accord. `TestACrowdedNodeShedsAFewSitesOnlyIfAPeerHasRoom` bounds the moves that a node asks for. |
| `TestABacklogLeavesASlowNodeWithoutSendingTwice` | Its slow node now says that it is slow, as a real one does, and the site knows that its link is fast. | The same assertions: the backlog moves, and nothing is sent twice. |
| The two tests in `health/budget_test.go` | They name who waits, and the peer's fetch calls `GiveWayBriefly`, as the node does. | The same loads and limits. |

### An independent check of these, and of four later changes

It was made from the diffs by someone who wrote none of them.

| change | is the new form as strict? |
| --- | --- |
| The simulation's nodes, `TestALeaderThatKeepsBeingStoppedHandsOver` and the nodes of package `ledger` | Yes. Their faults, times and assertions are the same, and they now go through the real judge. The simulation tells that judge that every running peer answers at once, so no random seed meets a verdict on a link. |
| `TestRepairGivesWayOnlyOnABusyDiskThatReceiptsMayNeed` | **Not quite.** It no longer showed that a long sync makes a disk busy and a short one does not, and no test of `health` did. `TestADiskIsBusyOnlyWhileItsWritesTakeLong` now has the same two times, and passes. |
| Torture's `blackhole`, and the planted bug "a single read takes no turn" | Yes. The fault is only added, and the bug still lets every read past the node's turns. |
| `TestClinicsCannotFrameASiteBesideTwoHospitals` | Yes, in what remains. Part 5 of issue 22 asks that such clinics are no longer accused. The warnings are still compared exactly, so no honest site may be named, and the advice is now checked too. |
| The removal of `TestAVoiceOfLoudNoiseMightAsWellBeAbsent` | The property was given up on purpose. Part 4 of issue 22 accepts that some attacks cost more, and security.md gives 0.011 against 0.006 for random extremes. `TestAMinorityCannotMoveALabelFar` holds the weaker bound that remains. |
| The set-up of `TestSitesThatHaveCalledBeforeAreNotCutForASlowHandshake` | Yes, and the first form was wrong. It still fails, because the flood's first second cuts all 30 connections of its set-up, so the node has seen no token from that address. The new form has twice the handshakes, and fails if `judge` does not spare a known address. |
| The tests of `blend.Cache` against the naive twin, and of its fetches | Yes. They now run on `Running.Become` with the same histories, and no count of fetches has risen. |
| Its tests of a failed fetch, and of pools that crowd out labels | Yes. `TestAReadThatLackedAPayloadLeavesNoTraceInLaterLabels` and `TestLabelsThatHaveNotChangedAreNotBlendedAgainHoweverManySitesAShardHas` show the same of the node's cache. |
| `TestCacheStaysBoundedUnderConcurrentReaders`, and the exact count of the sums' bytes | **No.** Nothing had replaced them, and no test filled the budget for labels. `TestTheCacheStaysBoundedUnderConcurrentReaders` and `TestOneNumberHasOneAnswerWhileSumsAreEvicted` now do, and pass. The first fails if either eviction is taken out. |

### The server's tests that changed with the vote

These tests of the server changed with the rule and the warnings. None injects a fault into a cluster.

| test | change | why |
| --- | --- | --- |
| `TestClinicsCannotFrameASiteBesideTwoHospitals` | Twelve colluding clinics beside one honest one were each named. They now give `groups_disagree` and a line of advice. | Nothing tells them from clinics that are right. It still requires that no honest site is named or advised. |
| `TestSavingAndLoadingChangeNoOutcomeAndNoHash` | It no longer requires that its commands lead to "one pool of clinics". | No such state is left. Its seeds and draws are the same. The transcript `yielding` covers the new state across restarts. |
| the blend's twin, vectors and counts of fetches; the census's voices; the transcript `pools` | They expect the new rule. | The rule changed. |

### An independent check of the vote's tests

| change | is the new form as strict? |
| --- | --- |
| Both copies of the rule, the naive twin and the worked example | Yes. Each has the vote of consensus.md, and labels are still compared exactly. The NumPy vectors now cover voices that are set aside. |
| A clinic's pool, in the lab's checker and the transcript `pools` | The checker is stricter, since it accepts one pool where it could accept two. The transcript's revoked hospital tested a count that is gone. |
| The pools that the crosscheck's probe expects (118f5d8) | The first expectation was wrong. By api.md, the clinics `a` and `b` are each a region of their own, and they are enrolled first. The new one is as exact, and the probe did not check pools before. |
| Positives that may be lowered, and the crosscheck's hash of a list | Yes, apart from what the rule now allows. Every list that is hashed also has its lines recorded, and both checkers require that positives never change. |
| `TestACrudeLiarMightAsWellBeAbsent` has a liar that reverses the truth, not one that uploads loud noise. Not reported. | **No.** The old rule set noise aside, and the new one often keeps it. `TestAVoiceOfLoudNoiseMightAsWellBeAbsent` has the old liar beside the new honest voices. It passes at e63aae4, **and was left failing.** It was then removed, because the new rule gives up that property on purpose: [security.md](../docs/design/security.md#what-a-lying-site-can-do) has the cost, and `TestAMinorityCannotMoveALabelFar` the bound that remains. On the synthetic task, one noisy hospital of 3, 4 or 8 now costs 0.014, 0.011 or 0.004 more AUROC than its absence, against at most 0.0004 before. |
| The tests of the census, the blend's cache, its kernels and the order of a list. Not reported. | Yes. Their expectations follow the new voices, and are as exact. |
| `TestSavingAndLoadingChangeNoOutcomeAndNoHash` no longer requires "one pool of clinics". Not reported. | That situation no longer exists. Its script has only two clinics, so no hospital yields in it, which is a gap. |

## The changes that came with overrides in torture

No limit, seed or assertion was changed. These are reported by their author.

| change | why |
| --- | --- |
| The simulation's case "no two states agree" makes its two followers wrong only once they stand at the same entry. | The test was wrong, and failed with seed 30 at e63aae4 too, which `make check-fence` reaches and `make test` does not. One follower was a check ahead, so it still agreed with the leader where the other first differed, and the other was rightly outvoted. Seeds that had the two level play as before. |
| The two tests of an outvoted node set aside its state and ledger, not its whole data directory. | They follow the guide, which now keeps `payloads`. `TestNodesThatAgreeWithTheChosenOneRejoinAfterAnOverride` and `TestAStateThatDiffersIsOutvoted` still bring such a node back empty. |
| Most torture schedules lower the thresholds for long lists, and half of the random ones end with a disaster. | Both have random streams of their own, so each seed keeps its faults and its load. A quarter of the schedules keep each threshold's default. |
| The helper that corrupts a node's state has moved into the lab, and the canary shares its upload with the disaster. | Torture needs them too. They do what they did. |

### An independent check of the overrides' tests

| change | is the new form as strict? |
| --- | --- |
| "no two states agree" | Yes, and the old test was wrong. It fails with seed 30 because two nodes rightly outvote the third. The new one passes 100 seeds with the same assertions, and fails if its premise never holds. |
| `recoverC` keeps the payloads | **Not quite.** No test on real nodes brought back with an empty disk a node whose *ledger* had forked. Both tests now play both ways, and pass. |
| Torture's lower thresholds for long lists | **Not for each seed.** Three schedules in four now read some newest versions by a path that a real node of their size does not take. `TestShortRun` and `TestLosingAZone` now also play with the default thresholds. A run of `logitx torture` needs up to four times the seeds to try the usual path as often as before. |
| The disasters, `CorruptState` and the canary's upload | Yes. A disaster comes only after the schedule has been judged, and the other two do what they did. |

## The changes that came with floods from many addresses, and with the Python client's scores

These too are listed by their author.

| test | what became of it | why |
| --- | --- | --- |
| `TestNewcomersPauseUntilEvictedConnectionsHaveEnded` | The connection that is closed is the second of its group, not the first. The pause that it requires is the same. | A group's first connection now stays to finish its trial. |
| `TestAnIdleConnectionIsClosedBeforeOneThatAwaitsItsAnswer` | It no longer lets a second pass first. | An idle connection without a token is now suspect at once. |
| all floods, in `make test` | The test runs without the race detector. | The nodes never had it. It only slowed the floods, which now come faster. |
| `test_predictions_are_not_left_with_a_node_that_freezes` | Before its first commit, its model's logits were shifted by 3. Its limit of 20 s is the same. | It failed because it required a calibration other than the identity of a model that needed none. |

### An independent check of these, and of the tests that came with findings

| change | is the new form as strict? |
| --- | --- |
| `TestNewcomersPauseUntilEvictedConnectionsHaveEnded` | Yes. It fails if newcomers do not pause. |
| `TestAnIdleConnectionIsClosedBeforeOneThatAwaitsItsAnswer` | It is stricter, since the idle connection must go at once. |
| The floods without the race detector | Yes, for the nodes, which never had it and now meet faster floods. The Go client is no longer watched for races during a flood, but it is in the other tests. |
| `test_predictions_are_not_left_with_a_node_that_freezes` | There is no earlier test to compare. The shift is needed, since the identity is calibration 0. |
| The test of an override between diverged zones is now `TestNodesThatAgreeWithTheChosenOneRejoinAfterAnOverride`. | It asserts more, but it had lost the 3 s in which a node that seemed sound could still stop. They are back, and it passes. |
| The findings' tests of the survivor's reboot, the sole voter, the wrong copy, the older image, the removal and the readmitted node | Each is the same or stricter. |
| The findings' two tests of a follower are now in `long_lists_test.go`. | Yes. The second has 256 late receipts, not one, and fails if half-changed sums are kept. |
| The findings' four tests of the Python client | Yes. They assert more within the same time limits, though their validation labels are another draw. |

The findings' tests that are named here also pass in their first form, except that the readmitted node's, which is unchanged, was not run again.

## The changes that came with packed payloads and deferred copies

| change | why |
| --- | --- |
| `TestTheScrubSavesAFileRemovedUnderIt` is gone. | So is the code that it tested. A node whose file is deleted stops, which `TestANodeWhoseFilesAreDeletedStopsAndRecovers` shows. |
| The four tests of lanes are gone, and six of the store's 18 random histories no longer deal payloads into lanes. | There are no lanes. That a write needs each of its syncs is now `TestAPutAcrossCommitsNeedsEveryOneSynced`. |
| Tests look for `*.seg2`, and the unknown format is 3. | The store's format is now 2. |
| `crowd.upload` gives each upload its own copy of the content. | A node packs an upload in the memory that it was given. |
| Half of torture's schedules defer copies. | They draw that from a stream of their own, so every seed keeps its faults. |
| Two of the independent reading's four tests call `AllowDeferringAfter` and `NoteStamp`. | The method that they were written for had been replaced. They assert the same. |
| `repair_lag_s` leaves out the prefill. | The prefill saturates the disks and is not timed. A lag in the timed part that is below the prefill's is now sampled once a second. |

## The changes to the site agents' network test

Both are to `test_sites_with_no_code_end_up_with_better_models`. Neither loosens a limit, or changes the seed or the timing of the random kills.

| change | why | checked |
| --- | --- | --- |
| The audit of receipts moved inside the block that holds the link open. | The test was wrong. The audit uses the far clinic's credentials, which lead through that link, so its first run failed. | An independent check found the move right. It judged only the new form, since the first was never committed. |
| The audit accounts for every upload that was spooled. One more kill, after the random ones, meets an upload in flight. A hospital may lose 1/300, not 0.01. | That check found that the audit passed after six pending uploads were deleted and a later revision followed. [site-agent.md](site-agent.md#what-an-independent-check-found) has the new rules. | By its author only. On a small exchange, the old audit passes with that plant and the new one fails, also if the spool's row counter is reset. With no plant, both pass. |

## The looping site's uploads, once payloads were packed

The tests of quotas uploaded zeros, which took 7 kB on a disk until payloads were packed, and then almost nothing. `TestWithdrawingASiteFreesTheDisks` failed, since it waited for 25 MB
that had never been taken, and `TestALoopingSiteCannotFillTheDisks` could no longer fail. The uploads now have values that a node cannot pack, and a test of its own holds them to that.
They take 985 bytes on the wire, where they took under 100. No limit or count has changed, and the looping site's files again reach its quota of 50 MB.

`make test` now runs at most one test for every six cores, plus two, in each package that starts nodes. With one for each core the load average passed 400, and about ten tests failed whose nodes had no processor time.

## An independent check of the changes from the client's moves to the poller

It was made from the diffs by someone who wrote none of them. Only the client's backlog test was run, and no test was changed.

| change | is the new form as strict? |
| --- | --- |
| The removal of `TestMovesStayRareUntilTheBacklogIsGone` | What it tested is gone. It read a counter of `moveIfCrowded`, and a client no longer leaves a node that is merely crowded. Other tests bound the moves that nodes ask for. |
| `TestABacklogLeavesASlowNodeWithoutSendingTwice` | **No.** That the node says it is slow follows the new design. But `Path{BytesPerS: 1e9}` does not tell the client that its link is fast: any rate but 0 selects the code for a slow link, which waits for what is in flight. With the old `Path{}`, the client now leaves at once, and the test failed in three runs of three with 5,002 frames for 5,000 uploads. The client does that on purpose, but the property was given up unreported. To restore it, put `Path{}` back and drop the clause on `s.advised` from `left` in `stream.land`. If the repeats are wanted, add a case with `Path{}` that allows no more of them than were in flight. |
| `health/budget_test.go`, against its first form | Yes. The loads and limits are the same, the new argument of `adjust` gives reads no more room, and each waiter makes the call that the node makes. |
| The four tests of lanes | Three tested only lanes, which are gone. `TestAPutAcrossCommitsNeedsEveryOneSynced` has the fourth's faults and assertions. |
| The store's random histories | Yes. All 18 seeds remain with the same draws and assertions, since dealing into lanes drew no random number. |
| `TestTheScrubSavesAFileRemovedUnderIt` | What it tested is gone, and a test shows that such a node stops and recovers. |
| `repair_lag_s` without the prefill | **Not quite,** though no test or verdict depends on it. A lag below the prefill's is only sampled, so it can read up to a second short, or as 0. Reporting the prefill's longest lag beside it would restore the old bound. |
| The independent reading's four tests, against 249394a | Yes. Two are unchanged, and two differ only in the calls that allow deferring. Both of those make the same calls, and the test of pace fails unless its payloads are then deferred. |
| `bulkyValues` | Yes. An upload takes its whole size on a disk again, a test holds it to that, and no limit has changed. It also mends `TestUploadsThatNeverCountCannotFillTheDisks`, which could not fail with packed zeros either. |
| Other tests that need uploads to take room | A search found none that packing has made unable to fail. Those of withdrawal, slow backups and full disks, torture's full disks, `tight-disk.toml` and the drill `full` send values that cannot be packed. The large export in the tests of quotas uses all 256 values evenly. The drill `quota` sends values that pack, but compares the space with what it measured before. The Python tests measure only a site's own files. |
| `-parallel` and `nice` in the Makefile | Yes, for each test. Every package still runs with the race detector, and those under `nice` start no cluster. Nodes are less often starved by accident, which no test relied on. **Not reported:** a package's time limit rose from 14 minutes to 20, and to 25 under `nice`, so a hang still fails but a slower suite may not. The failures that prompted the change were not examined here. |
| The audit in `test_agent_network.py` (8d195d0, merged in 327a88e) | It is stricter. Every old assertion remains or is implied, each spooled upload must be accounted for, and a hospital may lose 1/300, not 0.01. The random kills keep their seed and times. |
| The drill `lost` | Yes. Only the doomed upload's values changed, and it still fails unless it finds them on every disk. It does not destroy a packed copy. |
| The crosscheck's `wasDown` | It is stricter. Its only use is an excuse, which a node that was merely slow no longer has. |
| The nine tests that went with `internal/poller` | What they tested is gone. Each tried the poller's own connections or its rests, the server uses the standard listener again, and no other test changed in that commit. |

As that check proposed, the backlog's test now has a second case for a fast link, which allows only the first window to be sent twice. The timed packages have their limit of 14 minutes again.
Those under `nice` keep 25, because they now wait for the others. `repair_lag_s` is as it was.

## The changes that came with the eighth check

An independent reading compared every changed test with that of 122d618, and found none weaker.

- `TestWhatAVoterConfirms` now confirms across one pending change of voters, which is LEDGER-15's fix, and refuses three new cases. `TestAnAncestryTellsForksFromPrefixes` is stricter (LEDGER-18).
- `TestClientsAcceptTheSurvivorOfAnOverrideThatGaveUpItsRemoval` now demands success, and adds a second client and a rejoin.
- `TestEveryKindOfRowIsHashed` exempts the rows' checksum, which is no row. The lab's `CorruptState` clears that checksum, so that the checks of divergence are still reached.
- The simulation's marker follows LEDGER-16, and two planted bugs follow the new form of a confirmation.
- The crosscheck syncs its own copy of a disk, since a later power cut tore that copy. A first version also synced the node's files, which an independent check found less strict, so it was narrowed.
- [TEST-8](bugs/TEST-8-site-waits-for-the-recorder.md), [TEST-9](bugs/TEST-9-reboot-simulations-on-other-seeds.md) and [TEST-10](bugs/TEST-10-planted-claim-is-never-heard.md) have their own files.

## The changes that came with the ninth check

An independent reading compared every changed test with that of 9715da8, and found none weaker.

- API-9's test of a lost upload had earlier gone from two losses to one (17d0954). A reading found that this hid the case of a learning model, and had dropped a jump of revisions. Both cases are back.
  The test of two losses has moved to package `node`, where the check is. The ledger's own rule is unchanged, and two tests that are expected to fail show that.
- SEC-5's test of a machine that leaves itself out is stricter. Its test of the last succession now accepts that number, but demands that a real cluster can then end the member.
- [TEST-20](bugs/TEST-20-slow-answer-taken-for-a-long-path.md) has its own file. It still fails if the client always sends again, or never leaves the node.
- Two new simulations had their limits raised while they were written, before they were first committed. STALL-14's scene with five nodes went from 4 to 8 s after a split vote on one seed of 30, and STALL-15's from 15 to 20 s when the leader's wait was lengthened.
  Each bug has other tests, which are expected to fail, for the promised 3 s.

## The changes that came with the anchor and the recollections

No limit or seed changed. One generator of faults did, which the row of `replaceDisk` has. The other tests relied on a restore that is now caught, so their set-ups hide it again.

| test | change | why |
| --- | --- | --- |
| Those that make a fork, by `restoreBWithItsMarker` or `loseDiskOfB`, and KNOWN-B5's | The image keeps the very same anchor, and the third node's recollections are deleted. | Otherwise the restored node waits, and there is no fork to find. Two new tests play the old set-ups, and demand that wait. |
| `TestTheSurvivorOfAnOverrideDoesNotAnswerFromADiskFromBeforeTheOthersRejoined` | The image keeps its anchor. | The anchor would hide a roll call that leaves out written-off members. |
| `TestAFounderDoesNotServeFromTheDiskAndFileThatItHadBeforeItGrew`, `TestAStoreOpensOnceTheBytesOfAFailedSyncHaveLeftTheCache` | They are no longer expected to fail, and the second demands more. | Each has a new sibling, for what stays open. |
| `TestACleanRebootDoesNotVouchForAnOlderImage` | It knows that the node has started by other words of `status`. | The node now gives a better reason. The evidence would hide a marker that is not compared, so a sibling tests that alone. |
| The simulation's tests of sabotage and of stale deposits, and half of its random runs without an operator | Reports carry no recollections. | They hid the loss of another safeguard: one sabotage and two planted bugs of deposits did no harm. |
| The log's tests of a rescue | They call `OpenWith`. | It replaces `Rescue`. |
| The simulation's `replaceDisk` | If an earlier restore has put a marker back, an image that matches that marker is restored as copied files. At first every image was, which an independent check found too wide. | Seed 625011299 failed on a true alarm. The two faults together made an image that is restored with its marker, which is outside the fault model. `TestASecondRestoreBesideAMarkerThatWasPutBack` plays that seed. |
| `TestNoWordAboutRestoresCoversADamagedEndOfTheLog`, before it was committed | Its case for the anchor cuts off all records since the receipt, once the anchor has been renewed. It first cut off the last four, after an idle 3 s, and failed. | An idle log gains eight records a second, so those four had no receipt, and were newer than the anchor. That window is in the fault model. |

## The changes that came with uploads that say what they were made for

- Four tests expected a new cluster to count the old one's uploads: `test_credentials_for_another_cluster_are_like_a_restore`, `test_another_cluster_is_noticed_though_the_credentials_name_no_authority`,
  and the cases with the same items of `test_predictions_go_to_a_new_cluster_only_if_it_has_the_same_items` and `test_predictions_when_a_pin_is_not_known`. That rule was [replaced on purpose](generations-after-a-restore.md).
  They now expect `wrong_exchange`, and the old rule is tested for the spools of 14aac4f5.
- The tests of earlier releases' spools, caches and records altered a present file. They now turn it into format 1 first, since only the migration reads that. Three have moved to `test_migration.py`.
- API-9's tests were made to say that the model is fixed. An independent check found that this hid a regression: without the header, two of them failed. They are back in their old form,
  the two that were expected to fail too, and each has a sibling that says it.
- SITE-94's test no longer disables the second declaration, which level 1 does not use, and also checks the operator's list. Its sibling and SITE-91's had come to run at level 1 only, which hid that the client
  had lost both guards at level 0. `test_level_0.py` has them there.
- `TestReleasesCatchEachOtherUpUntilTheUpgradeIsFinalized` has 14aac4f5 declare its restore, since it needs level 0 and this release's `restore` gives level 1.
  For the same reason `serveBackup` writes a file of level 0. New tests cover the restore at level 1.
- KNOWN-B11's test gave both models one generation, and so ordered them only by their tags. It now gives the later model a later generation, and checks the uploads' answers.
  That left the open case, of one generation, with no test. `TestAnUnsentModelOfAnOldImageReplacesNoLaterOneOfItsGeneration` has it again, at level 1, and is expected to fail.

## The agent and unavailable shards

`test_the_agent_learns_from_the_other_shards` demanded that the agent delete an unavailable shard's labels, which was the fault. Its successor demands that they stay and date the model,
and that they go, as before, once they are half a bound old or a site has been withdrawn.
A test that demanded the refusal of a DICOM window of width 0 now uses 0.5, since 0 is read as no window.

## The changes that came with the suite's lanes

[suite.md](suite.md) has the figures. No workload or seed was changed, and no limit was raised.

- **Put back.** STORE-1's test again wants 375 payloads in 12 s, and STORE-2's wants `status` to name the folder in 5 s. Both had lost those limits when they were adopted. `TestStagingErasuresAndOverridesSurviveReloadsTogether` has the 25 seeds that 95e75d42 cut to 4.
- **Stricter.** Each `TestOpenStall` test has one symptom and a ceiling. Torture checks the payloads, and that the healed cluster goes on, after any other violation too, and plays its disaster after a late receipt.
  The three tests of narrow links that shared the open stalls' judge also check more. A flood that replaces its connections has a least size. Python's expected failures name their symptom.
- **A challenge follows late labels for 10 s more.** It still fails at 20 s, but says whether they came.
- **Other conditions.** Every test has a lane's cores in place of the whole machine's. Torture plays a schedule for each five cores, and not eight, but no longer beside other packages. `exchange` and the simulation run without the race detector.
  The timeout of a test binary is 20 minutes, or 40 on a small machine, where it was 10 to 40.
- `TestSearchAgreesWithAList` gives its archive the right sums, since a snapshot of rows that were made by hand is now verified too.

## Benchmarks

These are not fault tests, but each change makes a figure look better or could, so read the figures with them in mind.

- **The student's reads** went from 4 at once to 16 (c314e47) and 64 (89e5774), and only with 64 is the target of 2 s met.
  [measuring.md](measuring.md) gives all three figures. This is the load generator's behaviour for every reader with no rate limit.
- **`overload.toml`** went from 4,000 shards to 400 (b1f4255), to keep the disk from filling. It then has a tenth of the live
  uploads, so its memory figure shows that overload adds little, and not what a full-size node needs.
- **Samples that are late** are followed for up to 15 s after a run, not 5 (c314e47). They count with their real wait.
- **The search for the highest load** (e8981ee) reports the highest full-length run that held, and may now go up from where the short
  ones ended; it used only to step down. On a noisy machine that can favour a lucky run. Every run is listed in `probes`.

## With mutes and rules 1 and 2

No fault test's limits, timing, workload or seed changed. Both checkers were changed by the author of the rule.

| test | change | why |
| --- | --- | --- |
| the lab's checker | A line may lose its positives in a class whose mute is in the record, and each such mute may explain one version of a shard. It follows each version's rule. Records have format 3. | The rule has changed. With no mute in the record it is as strict as before, and it now also compares the positives of two lists of one version. |
| the cross-check's rule and probes | They follow the version's rule and outclassing, and expect an offset in a class with no case. | The same. Three probes are new: a mute, the audit's limit, and no trimming. |
| the planted bug "a receipt that ends is not among the changes" | It quotes the new line. | The same mistake is planted. |
| `class_uncalibrated` in two tests of the warnings | The models are fitted at level 0. | At level 1 the offset brings those hospitals together, so there is nothing to warn of. |
| `class_behind` in the same tests | The better site is a clinic. | A better hospital now outclasses the others, so the class is no longer behind. |
| `test_one_class_that_the_hospitals_miss_is_the_first_answer` | The one clinic that knows the class is muted at first. | The blind hospitals now sit out beside it, so the class was no longer behind. The assertions are the same. |

## The operator's tables

- The rows of `site import` in `cmd/logitx/admin_test.go` now state their kind and region, since the command no longer guesses. `TestParseSites` went with its parser, and the tests of `cli/sitelist` have its cases.
- `TestListCSV` reads a file instead of a string.

## With changes of nodes that need the authority

No limit, workload or seed changed. The author of the change made these edits.

| test | change | why |
| --- | --- | --- |
| Every test and torture that changes nodes through the API | Its client has the authority's signature. So has the thief in `TestAReplacedAdministratorsTokenCannotTakeTheClusterOver`. | The nodes demand it. Only the proof still stands in that thief's way. |
| `TestOfTwoOverridesThatHaveRemovedEachOtherWithoutTheAuthorityOnlyOneServes` | It demands that the second override is refused, and that only the first side serves. Its mark is gone. | That override can no longer be made. |
| `TestARemovedMachinesOwnOverrideAndRemovalsStopNobody`, `TestARunningSideGivesNoReceiptOnceItsRivalHasBeenCertified` | The second side's commands use a copy of the set-up directory, and its node does not get the new certificate. | They ran with no authority. The nodes end in the same state. |
| `TestOfTwoOverridesOnlyOneServesIfTheEarlierRemovesTheLaterOnesSurvivorAfterwards` | It no longer waits for the next second. | No clock numbers the removal. |
| `TestARemovalWithoutTheFileEndsOneThatWasWrittenUnderAClockThatWasAhead` | The removal has the authority's serial. Its mark is gone. | Every removal has. |
| `TestARenewalTellsClientsOfARemovalThatWasMadeWithoutTheAuthority` | `TestNoChangeOfNodesIsMadeWithoutTheAuthority` replaces it. | No such removal is made. |
| `TestCertificatesKeepARemovalOfWhichTheAuthoritysFileHasNoNote` | It writes the nodes' files as 14aac4f5 did without the authority. | The same. |
| `TestARepeatedOverrideFinishesTheFiles` | The first command has a copy of the authority, and the repeat must succeed. A repeat after a later removal must change nothing. Its mark is gone. | The bug is fixed. |
| The drills `fork`, `override`, `differ` and `undecided` | The peer that goes on with a node which was created again first loses its anchor. | Its recollections now prevent the fork that these drills need. Their checks are unchanged. |

## With withheld lists

No fault test's limits, timing, workload or seed changed, and neither checker's rules did. The author of the change made these edits.

| test | change | why |
| --- | --- | --- |
| the lab's load and the cross-check's load | Reads of lists, and the reader's exports, carry the administrator's token beside their own. | The record needs every weight. [The journal](withheld-lists.md#the-checkers) has the options. |
| the cross-check's probes | They read lists as the administrator. One probe is new, and the keepsake keeps a reader's list too. | The same. |
| the tests of flipped bits in `internal/node/flips_test.go` | They compare the administrator's answers as well as a site's. | An export has the administrator's list, and a kept list now has two digests. |
| `TestExportIsOneInstantAndVerifies` | It forges a weight in a reader's export and in an administrator's. | The reader's now has zeros. |
| the test of `site set`, `test_a_site_that_declares_no_positives_gets_its_cap`, `test_the_guides_clinic_does_not_publish_how_many_cases_it_has`, and the examples' test of weights | Each site reads its own line. | Another caller is no longer shown it. |

## Rules that were replaced on purpose

An independent reading of [RULE-20](bugs/RULE-20-promises-that-fixes-changed.md), by one who wrote neither the tests nor the fixes, compared its three tests with the guides of 33f31e5, those of 14aac4f5, today's, and the four promises.
None of the promises asks for an old rule, and the guides of 14aac4f5 already had all three new ones. So the tests were deleted, with the case `changed` of the cross-check's `known.py`, which required the same.

| deleted test | why the old rule cannot stay | today's rule is in | what is lost |
| --- | --- | --- | --- |
| `TestAWithdrawnSitesStaleUploadIsRefusedAsWithdrawn` | By P1, a finally refused upload is never listed, so `withdrawn` cannot be final. By P3, a stale upload is refused at submit time. | api.md, "Uploads" and "Refusals" | A site hears of its withdrawal only with an upload that is not stale. |
| `TestAPlainWithdrawalFreesTheSitesSpace` | By P2, a version that was just read can be recomputed. | api.md, "Quotas"; operations.md | The space is freed one window later. `--erase` frees it at once. |
| `TestOneSiteOfTwentyEndsAGeneration` | One site must not be able to ruin the consensus, and it could age out all the others. | design.md, "Time" | While most sites are away, nothing expires and a site gets no more than three scores. The one site's uploads are still published, as P4 requires, and the operator is warned. |

Today's rules had tests, but none in just these situations. The order of the refusals was left to the exchange's twin, and the transcript `lone_site` has at most six sites.
So each deleted test has a successor on the same twenty sites: `TestAWithdrawnSitesStaleUploadIsFinallyRefusedAsStale`, `TestAPlainWithdrawalFreesTheSitesSpaceAfterTheWindow` and `TestItTakesThreeSitesOfTwentyToEndAGeneration`.

## The variance of the labels

`test_poor_hospitals_do_not_take_the_place_of_as_many_good_ones` became `test_flatter_labels_from_as_many_hospitals_are_reported_and_can_be_undone`, which is weaker: it requires a warning and a rollback, and no hold.
The hold that it required [kept a ruined model for good](weaker-labels.md#why-the-variance-no-longer-holds-labels-back).

## The stranger that had not yet been judged

`TestStrangersCannotShutASiteOut` failed 35 times in 1,800 on busy cores, with code that is that of 14aac4f5. The port marks a stranger when its request ends, and the test could open all its further connections before that.
It now waits for that end, and failed in none of 5,400. Its assertions are as they were.

## Late labels among starved nodes

This is a loosening. STALL-11's two tests were first given a gap as their only symptom, and one whole run failed with labels after 20.7 s, against a limit of 20. They now also accept labels up to 10 s late.
At 14aac4f5 they accepted any wait, and labels that never came. Side by side, seed 7400110 missed the 3 s in two runs of nine under each release, by up to 0.2 s before and 0.9 s now, and neither had late labels.
An independent reading found that this hides no breach of safety and no cluster that stays down. It found the guard's test and the crowded shards' lane as strict as before.

## The kind of a site, in the counts of support

`TestSupportShowsASiteNeitherTheKindNorTheRegionOfAnother` was expected to fail. Its half on regions is now `TestSupportDoesNotShowWhichClinicsShareARegion`, which compares every count.
Its half on the kind is dropped, which is a loosening: [no true count can hide the hospitals](withheld-lists.md#the-counts-of-support), and the guide states that limit.
An independent check agreed with dropping that half of API-5. The same commit, 68f64159, edited three other tests:

- `TestWithdrawnAndMutedSitesAreCountedByKind` is now `TestOfWithdrawnAndMutedSitesOnlyHospitalsAreCounted`, since withdrawn clinics are no longer counted.
- `TestSupportTellsHospitalsFromClinics` expects one skilled voice from five clinics, where it expected five, since the clinics now count as one.
- `test_a_hold_outlasts_only_what_is_known_to_be_a_minoritys_withdrawal` has lost its counts of clinics, so two of its cases have become one. The expected results are the same.

## The state at national size

No limit, workload or seed has changed. These follow changed interfaces:

- The rules' harness now reads the rows that `Changes.Expired` stands for, and loads slots through two `SlotLoader`s.
- `TestEveryKindOfRowIsHashed` lists `Freed`, which a check hashes with its shard, and the two fields that give expired slots.
- The store's tests of the archive, its size and its verification reach the count of archived rows through the head.

## The simulation's state was never intact

Its exchange was made without `Apply`, so a checksum was out of date from the first entry on. That did no harm until a recount stopped at a wrong checksum,
and `TestALeaderWhoseSnapshotsFailLetsAnotherTry` found a node that was in sync without its payloads. A recount now goes on past one, as it did before.
The simulation makes its exchange with `Apply`, and also fails if a state is not intact. No limit or seed has changed.

## The stages of a read

The tests of flipped bits keep their flips and their assertions. Their fetches now take several payloads in a call, and `TestAnEarlierListInWhichABitFlipsAsItIsBlendedGivesNoLabels` flips its bit at the blend's first permit, where it used the lending of a turn.
Kept totals no longer have a checksum. `TestSumsInWhichABitHasFlippedGiveNoWrongLabels` still passes for them only because it flips the lowest bit, so `TestTwinsFindAnyBitThatFlipsInTotalsOrKeysBetweenTwoVersions` flips every bit.
An independent check found that replacement narrower than the old test: it has no vote, and only one version, which subtracts nothing and keeps its base. `TestNoBitThatFlipsInKeptTotalsGivesWrongLabelsInLaterVersions` flips every bit of either twin's totals in the old scene of 13 steps, with each processor's kernels.

`TestOnlyAFewReadsOfASlowSegmentWaitAtTheDisk` gives its store a context and its segment a queue, and asserts the same. `TestADiskIsBusyOnlyWhileItsWritesTakeLong`, `TestANodeRemembersThatItWasStarved` and `TestWorkGivesWayOnlyWhileAStarvedNodeHasReceiptsToGive` went with `Busy` and `StarvedWithin`, which the scheduler left without callers.
The tests of `internal/node` turn off the loop that blends ahead of readers, since they look into the cache, and call its steps themselves.

## One rule for who leads

- STALL-11's two tests no longer accept late labels, which undoes the loosening above. The tests of STALL-14 to STALL-18 have lost their marks.
- `needSnapshot` failed if the node was ready within 2 s, which the fix can achieve. It now requires that every other node's log begins after the end of that node's.
- `TestALeaderWhoseSnapshotsFailLetsAnotherTryInTime` keeps its 3 s, and sets `repairsInTurn` as other timed tests do. The simulation otherwise repairs at random times, with no bound.
- The simulation's clean shutdown now hands over first, as a node does. `TestARollCallThroughAnotherNodeClaimsTheDeposit` skips that step, so that its scene is the same as before.
- The test of shedding went with shedding. Two tests of congestion no longer set the flag `HeldUp`; one gives the measurements from which it followed.

## One scheduler

These tested mechanisms that [the scheduler](scheduler.md) replaced. Its own tests run on a simulated core.

| test | change |
| --- | --- |
| `admission/reads_test.go` | Replaced by `sched.TestShares` and `TestReadsThatWaitForADiskHoldUpNoOthersUntilThereAreTooMany`. |
| `replicate/repair_pace_test.go` | Replaced by `TestBackgroundWorkIsOneAtATimeWhileReceiptsAreLate`. |
| `TestAStarvedLeaderInspectsSeldomButNeverStops` | Replaced by the share of checks in `TestShares`. |
| `TestReadsOfACrowdedShardGiveWayWhileUploadsAreLate` | It held reads under a tenth of a turn, which starved them. `TestShares` holds them near 35%. |
| `TestTheLabelsOfManyCrowdedShardsTakeManyTurns` | Renamed, and checks only the answer. Without rests, its count of reads in between would depend on the machine. |
| `TestOneReaderOfEarlierVersionsDoesNotHoldUp...` | No longer reports late uploads, since nothing listens. Its limits are the same. |
| `TestANodeThatMustSpareItsProcessors...` | Now `TestEveryLookTakesAPermitAndOneAtATimeStillWarns`. |

An independent check read these changes. It found `...GiveWayWhileUploadsAreLate` weaker on purpose (10% to 35%), and requirements that had been lost:

- That a stuck read loses its turn is back in `TestAStuckReadLosesItsPermitHoweverManyAreStuck` and `node/stuck_permits_test.go`. `...UntilThereAreTooMany` keeps its assertions, with lapsing turned off.
- The reads in between are counted again, at a gate, by `TestTheLabelsOfManyCrowdedShardsLetAnotherReaderInBetween`.
- `TestRepairTakesNoPermitWhileANodeCatchesUp` restores that case of `repair_pace_test.go`.

## What the checker may import

`TestSharesNoRuleCodeWithTheServer` now allows `seal` and `crc32c`, which `wire` uses for the lists that a node keeps. Neither has a rule, and the checker calls neither. An independent check found the test as strict as before.

## A long request beside another reader

`TestTheLabelsOfManyCrowdedShardsLetAnotherReaderInBetween` failed in one run of the suite in three, with a 503. It learnt that the other reader was queued from `Admit`, which refuses only after a second.
So each step held the long request for a second, and by our reading the steps together passed a read's limit of 8 s. It now asks the queue. Its assertions are the same.

## A bad bit on each disk that has the archive

`TestTheArchiveOutlivesABadBitOnEachDiskThatHasIt` failed once: no node had some rows. It damaged one node's newest file and the other's newest but one.
In twelve runs the two nodes' files nearly always had the same rows, so by our reading one node was a save ahead that time, and the test destroyed the same block on both disks, which nothing can mend.
It now reads the files' keys, and takes the newest file that shares no row with the other. An independent check found it as strict.

## Reads that wait for a permit, and sweeps

`TestTheLabelsOfManyCrowdedShardsLetAnotherReaderInBetween` still failed on slow cores, and the fault was the system's. Reads that had begun queued last in, first out,
so six of a request's eight waited for the whole request, and ran out of time. They now take turns. The test is unchanged.

`TestReadsOfSingleShardsWaitForTheirTurn` failed once with no read refused. A permit lapses after 0.2 s, so a busy process can admit 80 stuck reads for each core in the 2 s for which one waits,
and the test starts 64. Its permits now never lapse. Its assertion is the same, and `TestReadsThatAreStuckInTheDiskLeaveCachedShardsReadable` still covers the lapsing.

The tests of sweeps now mark the store as cold, and see that a sweep has begun by its first read of the disk. A sweep's sums now count against the cache's budget, so the table of its memory has no column for sums that are kept already.

`TestAfterASweepReadsNeedOnlyTheUploadsThatHaveChanged` no longer counts the reads of the leader's periodic inspection. Its limit is the same.
An independent check found it and `TestReadsOfSingleShardsWaitForTheirTurn` as strict as before.

## The checker and changing exchanges

The checker now takes the bound, the half-life and the retention times from a record's changes. With no changes it gives the same verdicts. Torture's new seeds begin at 10,000,000,000, and no lower seed has changed.

## Scores with one trip through the ledger

A score no longer passes a barrier after its command, so the two cases of `TestANodeDoesNotDenyAScoreThatWasPushedOutWhileItStalled` usually answer before the later scores are applied. They stay, with their assertion.
A third case stalls the node first, so that it applies all the scores at once. It caught the planted bug in 17 runs of 18.

Nodes that a plan starves from its start now get `GOMAXPROCS` to match, which concerns only the workloads of small machines.

## A cheaper generator, and the standby

No fault test's limit, workload or seed changed, but all of them use the generator, which [did](generator.md). Sites that never rest now begin with a standby connection, as such a site has after half a minute.
After 32 waits of a site, those under a second count only by their longest. `TestARebuiltListIsRecordedAsIfItHadComeWhole` compared two encodings, and now compares each with the true list, also after saving and joining.
`TestFileKeepsEverything` compares lists by their indexes. `TestNoMoreIsSentThanANodeHasLatelyAnswered` gives its stream a timer.

An independent check found no rule of the checker weaker, but some runs easier. The standby from the start flatters an early failover, since a Python site needs 128 KiB of uploads first.
Sites connect a few at a time before the clock starts. Nodes that are starved from the start are told how many cores they have, and those with a simulated cache its size. The parts of a run share the samples that one would take.

## Gaining zones

No fault test's limit, workload or seed changed. The simulation's random run first asks for zones if its machines have some and its cluster has none, which is true of no earlier seed.
`TestEveryRouteAgainstEveryRole` expects 409 from the new `PUT /v1/zones` for an administrator, since its cluster has one voter.

## Loads with changes

An independent check found that the generator's "no such shard" could name an appended shard, whose receipt then counted as a violation. It now lies past all that the run appends. Runs with no changes send what they did.
`TestAConsortiumRunsByTheGuide` had no drain, so under the race detector on shared cores it cut off uploads a second after its load. It now waits up to two minutes, and still wants an answer to each.
The generator no longer reports an error when the drain cuts off the sites that have the new classes. An independent check found that uploads which were never sent then went uncounted.
So the test now also wants no miss, an answer to each change, and a receipt in an appended shard. Its record still ends before the restore.

## Light sites in a flood

`TestTheWindowWidensCautiouslyOnceAQueueForms` again wants the window to grow by one, as it did before the window became proportional. The tests of `admit` now free room through the stream that took it, with the same assertions.

## The archive's fetch names its givers

`TestABackupCarriesGapsThatEveryMemberShares` follows the new form of `BeginFetch`, and also wants a pass from before a snapshot to fail and to name no giver. `flipAtPercent` now syncs its bad bit, so that the bit outlasts a power cut.

## The drills that were mended beside `changes`

An independent check read these, and did not run them.

- `restless` and `long_lists` give `node override` the set-up directory of the restored cluster. No assertion or limit changed: as strict.
- `restless.restore` covers all of a rig's nodes, and the `.said` files are made earlier: as strict.
- `Crowd.counts_last` takes the number of classes from the content's length. It still compares every value that a site sent, but is a little weaker: it accepts a few trailing bytes, or an extra abstaining class, even in a drill that appends none. It should be given the numbers of classes that are allowed, and want the exact length.

## The rules' harness saves as the store does

`save` kept freed and deleted slots, and dropped three fields. An independent reading found the new one as strict.

That reading also found the tests of the anchor and the authority as strict, and so `goesOnInTime` and `mayBePastBound`. It read only the export's test of withheld lists, and noted three things:
with a mute, the checker does not recompute a version that was read without its list; the thief's test waits with `WaitHealthy`, not `WaitSound`; and it could not tell whether `TestARemovedMachinesOwnOverrideAndRemovalsStopNobody` still tests removals.
`Crowd.counts_last` wants the exact length again, for any width that the exchange has had.

## The changes for release 0.3

These are the changes to existing tests from commit 487461de to 381bd86c, judged from the diff. No test file or planted bug was deleted, and no fault test lost a seed or got a looser limit.

| test | change | verdict |
| --- | --- | --- |
| `test/lab/check`, `test/crosscheck/judge`: calibrations | any model with no loss of 950 or less may have the identity | **Weaker.** The new rule allows it only from level 2, while no class has three scored sites and none has skill. To be as strict, deny it where the record proves otherwise, and test that with a spoiled record |
| `test/lab/history` | an upload's `unknown_shard` may be final or not | **A little weaker.** To be as strict, accept a final one only in runs with earlier releases. A test of one node pins the new answer |
| `TestEveryRouteAgainstEveryRole` | signs the whole request | as strict for roles; its recovery is refused for another reason, and wrong signatures are left to `TestTheAuthorityRecoversALostAdministrator` |
| `TestWhatAllSitesLoseAlikeMutesNoneOfThem` | half of the labels are wrong, and no liar is muted by them | as strict, with `TestAuditLabelsOfOtherItemsMuteNobodyAndProtectNothing`; the rule has changed |
| `TestMutesAndANewRuleReachThoseWhoFollowALongList`, `test_a_replaced_upload_waits_with_its_successor`, `test_agent_weaker_labels.py` | inputs that the new rules allow | as strict: the same assertions |
| `TestNoChangeOfNodesIsMadeWithoutTheAuthority` | a removal's number must be from the clock | as strict, for the new rule |
| `TestColumnsMayBeLeftOutWhenNothingElseCouldBeThem` | two tables with no region are now refused | as strict, with `TestNoRegionIsGuessedOrTakenForAGap` |
| `test_agent.py` | counts only odd items, with each count halved | as strict, since work is repeated by whole batches |
| `test_agent_room.py` | room for four backbones; measures the spool's journal | as strict: the same margin and limit |
| `test_agent_offline_dates.py`, `test_growth.py` | uptime replaces the clock; two expected failures must pass | stricter |
| `test_a_cached_pin_with_a_flipped_bit_is_fetched_again` | damages the pin where it now is | as strict |
| `TestNoWordAboutRestoresCoversADamagedEndOfTheLog` | one more case; an earlier anchor is put back | stricter |
| `TestExchangesChangeWhileNodesFailUnderLoad`, planted bugs | a third seed; three more bugs | stricter |
| both labs, the crosscheck, `test/compat` | fail on a logged panic | stricter |
| `test/compat` | most tests also run from release 0.2; a copied disk is vouched for if it does not serve | stricter, but **a little weaker** for the disks of release 0.1, which had to serve with no vouch. To be as strict, vouch only for those of 0.2 |
| the harness of `internal/exchange` | saves and drops rows as the store does | as strict |
| the labs' ports; tests of backups, revocations, delegation, panics, exports and migration | ports are held; calls follow new signatures | as strict |
| tests of the doctor, disk watch, warnings, dashboard, addresses, restored generations and examples | more cases or assertions | stricter |

The three weaker ones were then made as strict in the ways named, in bb1c79ea and e43d434f. An independent reading accepted both. It noted that the checkers still allow the identity at level 1, where the rule does not.

## The fixes of known issues

These are the changes to existing tests from commit e324dc18 to 34895c40, judged from the diff. No test file or planted bug was deleted, and no fault test lost a seed.

| test | change | verdict |
| --- | --- | --- |
| `test/lab/check`, `test/crosscheck`: calibrations | a class that fails its labels may have an offset alone | **A little weaker.** Since 83240372 both deny it where another site certainly bore the labels out. The rule's last two conditions are left to the tests of `internal/node/quality` |
| `TestANodeStopsForARebootThatIsAnnouncedBeforeItsOwnCodeRuns` | must pass; the node may answer at first, but must end within a minute | **A little weaker** in its assertion, though it still finds a lost signal. Like its neighbour, it should want a clean exit, and also no more than a moment of serving |
| `test_the_smallest_file_needs_only_the_core_and_a_changed_model_is_a_new_revision` | allows one recheck of a touched model's outputs, and no new pass | as strict, for the new rule |
| `WaitHealthy`, the torture's `healthy`, the bench | accept a node that lacks only the archive | as strict: such a node was called healthy before |
| `TestAStaleUploadWithNoProofIsRefusedAfterARestoreWithNoList` | must pass, once the sites have called | as strict, with the expected failure `TestAStaleUploadIsRefusedThoughOnlyALateSiteKnowsTheGeneration` |
| `TestAStoreThatWasKilledOpensOnceTheBytesOfAFailedSyncHaveLeftTheCache` | must pass, with a directory in memory | stricter; with none, it stays an expected failure |
| the other expected failures that became plain tests | must pass; some follow a new wait after a restore | stricter |
| the harness and tests of restores in `internal/exchange`, `test_growth.py`, `test_made_for.py`, `test_restored_generation.py`, `test_withdrawal_after_restore.py` | uploads wait for the sites' calls or the operator's word; `ReturnedTo` is not compared with the lost cluster's | as strict, for the new rules |
| `test_addresses.py` | the old cluster stops before a rehearsal | as strict, with a new test of the refusal |
| `test_flatter_labels_from_as_many_hospitals_are_reported_and_can_be_undone` | two hospitals | as strict; what more have taught is now held, and tested |
| `test_a_viewer_is_in_until_it_is_revoked` | the lookup is hidden, and not refused | as strict, with `TestEveryRouteAgainstEveryRole` |
| `TestSearchesOfTheArchiveWaitForAPermit` | searches until one waits | as strict: a search that takes no permit never does |
| two tests of validation sets in `test_agent.py` | another seed than that of the shards' images, since copies of those are now refused | as strict |
| the crosscheck's `protect`, the harness of `internal/node/quality` | a site must bear the labels out; columns are doubted as by a node | as strict |
| `TestOnlyAClockThatIsAheadIsCorrected`, `test_agent_misread.py` | a new field; more signals are left out | as strict, for the new rules |
| `TestOpenStallOfCrowdedShards` | 30 s for 45 s, and 10 s from 6 cores | stricter |
| tests of half-sent uploads, manifests, payloads, unscored sites, rollbacks and interruptions | more cases or assertions | stricter |

The test of the early signal now wants a clean exit too. It does not bound the serving more tightly than by 30 s.

An independent reading of the diff from 34895c40 to 98af3917 finds that test stricter, and two others as strict. `TestANodeStopsForARebootThatIsAnnouncedWhileItReadsItsFile` still signals while the node waits for its file, and `TestAChangeOfNodesLeavesAloneWhatAnotherHasDoneSinceItLooked` forces the same race, now from a second directory, and wants the same refusals.

## With the fixes of STORE-9, LEDGER-20 and REC-9

| test | change | why it is as strict |
| --- | --- | --- |
| `TestAMachineThatCannotCatchUpFreesAnErasedPayload`, an expected failure | replaced by `TestANodeThatCannotCatchUpFreesAnErasedPayloadAndKeepsOneThatIsUsedAgain` | The old one had no peer, so it could pass only if its neighbour failed. The new one wants both results at once, of a node with peers. |
| `TestAStoreWithNoDirectoryInMemoryOpensAfterSuchAKill`, an expected failure | replaced by `TestPayloadsOpenAfterAKillAmongFailingWritesWhereverTheMarkerIs` | As strict for a node that has a directory in memory, wherever its marker is. The old test stays, as an expected failure, for one that cannot make any. |
| `TestMoreConnectionsGainATokenNoMoreOfALink` | its body is shared with a new expected failure | It runs as before. |
| `TestAnErasureReachesPayloadsFromBeforeAnOverridePutTheClockBack` | its restart is shared with a new test | It runs as before. |
| the harness of `internal/node` | can hold up the state's reads, and set the payloads' options | Neither happens unless a test asks. |

## Tests that could fail by chance

| test | change | why it is as strict |
|---|---|---|
| `test_an_upload_that_is_on_its_way_is_not_denied_when_a_restore_puts_the_generation_back` | asks a reader for the generation, and not the site | the assertions are the same; the old wait ended at once (TEST-31) |
| Python's fixture `cluster` | after a test, its exchanges get generations of an hour | no test uses another's exchange (TEST-30) |
| the simulated sites of `test_dashboard.py` | send again what gets 429 or 503, for up to 120 s | they dropped such uploads unseen. They no longer fail when all nodes refuse once, which no test of the page was about (TEST-32) |
| `test_an_address_that_named_no_exchange_gets_the_one_that_is_shown` | waits until an exchange is shown | the assertions are the same (TEST-32) |
| `test_charts_keep_their_past_when_a_node_dies` | passes over answers whose points are withheld | a lost past gives points of zero, and still fails (TEST-32) |
| `test_coarse_labels_take_two_bits_fewer_and_are_not_given_to_a_fine_reader` | counts the bodies of labels, and not all bytes of the link | the same limit, and the same usual figure of 1.97 bits (TEST-33) |

## The tests that had been loosened since 14aac4f5

Someone who made none of those changes went through them. The two of the simulation, and the cores of starved nodes, are not in this table.

| what had been loosened | verdict | evidence |
| --- | --- | --- |
| Busy sites began with a standby connection. | **Undone.** They earn one as a real site does. | In one run of each, the timed tests stayed within their limits. Of thirteen open stalls only that of saturated disks passed 3 s, with 4.2 s against its ceiling of 7. |
| Sites connect a few at a time. | As strict in what is timed. | At 14aac4f5 they also connected before the clock started. Sites with a backlog or an outage still connect all at once, against the clock. |
| After 32 waits of a site, those under 1 s count only by their longest. | As strict. | Excusing a part of a wait can only shorten it, so none of those can pass 3 s. |
| The crowd's ceiling was 45 s. | As strict from 6 cores, with 10 s. **Still weaker on fewer,** with 30 s. | Its lane has 16. On four, the generator alone lags by 14 s. |
| The damaged end of the log was cut only after the anchor's renewal. | Undone earlier. | Its case "the very last records" cuts off the receipt behind an old anchor. |
| Poor hospitals could replace as many good ones. | As strict from three hospitals. **Still weaker for two,** which is the open L-15. | `test_poor_hospitals_do_not_replace_as_many_good_ones`, and the expected failure `test_two_poor_hospitals_do_not_replace_two_good_ones` |
| The counts of support had to hide only the region. | Back, as the expected failure that it was. | `TestSupportDoesNotShowWhichSitesAreHospitals` has the old assertion. |
| Reads were held under 10% while uploads were late. | **Still weaker.** | The old limit contradicts promise OL2, by which reads keep 35%, so it cannot return even as an expected failure. `TestShares` now holds them to that share while receipts are late too, on a simulated core. |
| A starved leader's inspections had no test. | Back, for today's share of 5% in place of 10%. | `TestANodeWithLateReceiptsAndNoTimeInspectsSeldomButNeverStops` catches a planted share of 50%. The old test ran no node either. |
| Another token's 3 ms behind 1,000 reads had no test. | Back, with the same limit. | `TestAFloodOfReadsDelaysAnotherTokenLittle` catches a planted single line. |
| Uploads are not late in `TestOneReaderOfEarlierVersions...`. | As strict. | It only reported late uploads, and sent none. The scheduler now asks about that only for background work. |
| Permits never lapse in two tests. | As strict, with the test of lapsing. | In `sched`, one catches a planted lack of any bound, and `TestAStuckReadLosesItsPermitHoweverManyAreStuck` catches permits that never lapse. |
| `TestAConsortiumRunsByTheGuide` has a drain. | As strict about answers. **It no longer bounds their time** by less than two minutes. | It wants an answer to every upload and every change. The old bound was one second, under the race detector on shared cores, and was missed by chance. |
| The rules and the simulation have no race detector, and lanes have their own cores. | As strict for races, since [TEST-42](bugs/TEST-42-shared-steps-without-the-race-detector.md). **Timed tests meet less noise,** without which they fail by chance. | The two tests in which the rules start goroutines have the detector again. The simulation starts them only to play separate worlds side by side. |
| RULE-20's three tests were deleted. | As strict. | They were expected failures of rules that had been replaced. Their successors are in `replaced_rules_test.go`. |

The four gaps:

- **Withheld lists now meet faults.** In torture runs with no limit on gaps, a reader and a site each read up to ten lists a second with their own tokens, and the administrator's of the same versions. That adds to those runs' load. `TestShortRun` catches a planted leak of weights.
- **The crosscheck shows proofs** after each restore. `TestARestoredNodeRecallsOnlyAProvedGeneration` failed with a node that takes any proof, and with one that takes none. Its sites under load still show none.
- **The four groups of edits have been read.** Those of the anchor and the authority [had been](#the-rules-harness-saves-as-the-store-does). `TestARemovedMachinesOwnOverrideAndRemovalsStopNobody` does still test removals: `goOnAlone` fails unless both succeed.
  The edits for withheld lists are as strict, since each value is still compared, for a caller who may see it. Both checkers' rules on who sits out agree with the reference's table in every cell, and with no mute the lab's checker allows no more lines or versions than before.
  With one, it does not recompute a version that was read only without its list.
- **The audit has been played [with every lie](blind-audit.md#every-lie),** on one split for all rows. Four rows miss their goals, and one of those is [a bug](bugs/L-61-blind-hospitals-discredit-right-labels.md).

## The agent's holds and training commands

An independent reading finds the second as strict. The first is still an expected failure, and now judges the model in place of the warning. The last two each reverse an assertion that demanded a bug, and their old scenes are still played.

| test | change | why it is as strict |
| --- | --- | --- |
| `test_a_class_of_clinics_is_held_when_most_of_them_lose_their_skill` | The last clinic is poorer, and the model may lose under 0.01 of AUROC. It is still expected to fail. | The labels of its first form did not change, so no sound agent could pass it. |
| `test_a_hold_against_poor_teachers_outlasts_a_fall_of_their_mean` | It must pass. `holds_of` carries `borne_out` from round to round, as the record does. | The rounds and assertions are the same, and a new test shows it with the real record. |
| `test_a_command_that_gives_the_same_for_held_labels_stays_fresh` | The hospital goes on teaching c1 in place of c0, so the model's own class is the held one. | It demanded AGENT-65. Its old scene is now `test_a_hold_of_another_class_keeps_no_model_fresh`. |
| `test_a_commands_model_is_reported_while_it_has_only_a_withdrawn_teacher` | The warning must outlast two trainings that change nothing, and end with one that does. | It demanded AGENT-70. |

## With the fixes of STALL-9 and STALL-30 to STALL-34

No limit, timing, workload or seed changed. `TestOnlyAStreamThatWaitsAtANodeWithAMajorityGetsPulses` says that its node is not slow. The simulation can hold a way's appends back, which only a new test asks for.

Three earlier changes were measured, by someone who did not make them.

| change | evidence | verdict |
| --- | --- | --- |
| `repairsInTurn` in `TestALeaderWhoseSnapshotsFailLetsAnotherTryInTime` | Of 100 seeds, none fails with it and 18 without. Without it, a simulated node asks for payloads after a random wait of half a second on average, and a third of the time asks itself. A real one looks every 50 ms, and goes to the next peer within a second. | Easier than before, but no easier than the real repair, which the old model did not follow. The limit of 3 s is the same. |
| The simulation's `replaceDisk` | The suite's random runs replace a disk 2,074 times. The exception for a marker that was put back decided none of them. | As strict for those seeds. |
| `GOMAXPROCS` of nodes that are starved from the start | It applies only to a workload file that starves all nodes at 0 s, and the suite plays none. Torture's starved nodes are told of all their cores, up to eight. | No test is affected. The benchmarks of small machines are. |

## Smaller changes since 1c9e17a8

An independent reading of all the changes from that commit to a66fb235 found no limit raised and no seed replaced. It added these.

| test | change | verdict |
| --- | --- | --- |
| `TestAnUploadThatWasErasedAndReplacedBeforeTheUpgradeStaysOut` | It must pass, also after a second restore and after an override. | Stricter. |
| the restore tests' `list` | It calls `AddActsIn` in place of `AddWithdrawalsIn`, as a node does. | As strict. |
| `test_forty_cases_give_no_worse_model_than_none` | Its body is shared with a new expected failure. | The same seeds and limit. |
| all Python tests | One that passes removes its folder. | No assertion changed. |
| the harness of `internal/node` | It can hold up the manifest's writes. Every node is told how long its state's reads take, and clean-up waits for reads that were left behind. | As strict. |

## From a66fb235 to e5761b12

Someone who made none of these changes read them. The other changes only add tests.

| test | change | verdict |
| --- | --- | --- |
| `test_only_the_present_models_copy_has_the_data_that_a_function_names` | It is expected to fail, since AGENT-91's fix was undone. | **It was weaker:** lost weights gave the same symptom, and the rollback was never reached. Both are now asserted first. |
| the crosscheck's frozen disks and power cuts | They refuse a directory that is not a file system of its own. | As strict. With `-disk` nothing changes, and without it the scene fails. |
| `TestAStoreWithNoDirectoryInMemoryOpensAfterSuchAKill` | It is back, as an expected failure. | Stricter. |

## With TEST-40 to TEST-43

| test | change | why it is as strict |
| --- | --- | --- |
| the lane `narrow-links` | No other lane runs beside it. | Its tests, limits and seven cores are the same, and so is the disk. It no longer meets other tests' writes. |
| `test_a_list_is_rebuilt_from_its_changes_even_across_a_restore` | It counts each distinct request with its answer, and not the link's bytes. | The limit is still a third of the first read, which no longer includes a handshake. A reader that is made to forget its list fails it. |
| `test_large_predictions_cross_a_slow_link_once`, `test_a_client_with_one_address_gets_past_its_dead_connections` | Their three nodes are their own, with data in memory. | They test the client, with the same links, limits and assertions. |
| `test_a_late_answer_of_a_node_that_was_overtaken_is_not_blamed_on_the_link` | A read that fails also counts as ended. | The same whenever all reads succeed. Otherwise it used to wait for two minutes, and fail. |
| Python's `Cluster.replace` | It repeats a replacement that is refused because too few nodes are sound. | Its callers test clients after the replacement. Any other error, or two minutes of that one, still fails. |
| `TestReadsOfSingleShardsWaitForTheirTurn` | It reads as the administrator, and takes only the scheduler's refusal. | Stricter: it catches its planted bug again. |

A reading by someone who did not make these changes found the same limits and assertions in each. The two tests with data in memory no longer meet a slow disk, which was never their subject.

## With SITE-130 to SITE-143

| test | change | why it is as strict |
| --- | --- | --- |
| `test_no_upload_is_lost_beside_a_hidden_program_of_0_2_that_has_copied_its_spool` | It must pass for the same user, and stays an expected failure for another. The new client's `submit` may raise `SpoolError`. | That refusal is the fix, as in the test of releases that take turns. Every upload that was accepted must still arrive, and the test fails without the fix. |
| `test_a_body_is_sent_again_only_over_an_idle_link` | Its body is shared with a new expected failure. | The same times and assertion. |
| `test_a_site_that_reads_image_files` | Item 19 is item 18 in 16 bits, and must get the same labels. | Stricter. The other assertions stay. |
| `test_site` and `test_a_private_site_reads_its_records_once` | A shard is appended with the class. | Stricter. |
| the new tests of SITE-131, SITE-136 and SITE-138 | Four cases became expected failures, when their fixes were undone or narrowed. | The assertions are the same, and each is a known issue. |
| `test_a_file_that_is_being_copied_pushes_no_date_out` | It has a second case, in which the site is refused. | The first is unchanged. |
| `test_the_datasets_of_release_0_2_are_kept_for_their_own_exchange` | It has a third case, with a full disk at first. | The two others are unchanged. |

## Blind hospitals in a class with few validation cases

| test | change | verdict |
| --- | --- | --- |
| `TestBlindHospitalsDoNotDiscreditRightLabelsOfAClassWithFewValidationCases` | The expected failure of that name keeps its body and its mark, as `TestBlindHospitalsThatAgreeDoNot...`: its hospitals agree with each other. The name now belongs to a new test that must pass, whose hospitals are blind each in its own way. | Only a name has changed. |

## The fixtures of level 2

| test | change | verdict |
| --- | --- | --- |
| the tests of old logs, disks, backups, exports, spools and agents' folders in `test/compat` | They also run on the fixtures of e5761b12. The list of commands that level 1's logs must have, and the checks of a repeated list, are now shared with level 2's tests. | No assertion on an earlier fixture has changed. |

## A reading of the changes from e5761b12 to 9145d24a

Someone who made none of the changes of the last three sections read their diffs, and found those rows true. No limit was raised, and no seed replaced.
A test that passed at e5761b12 has not become an expected failure. In the spool's test of LIB-26, a refused upload no longer has to arrive, and every accepted one must.

| test | change | why it is as strict |
| --- | --- | --- |
| the harness of `internal/node` | `administer` repeats a request that gets `no_quorum`, under the same number. The leader is looked for again after the set-up (TEST-44). | Any other refusal still fails at once, and that one after a minute. It only sets scenes, and uploads and reads are not repeated. Someone else has read it, and agrees. |

## The audit's test no longer depends on the draw

| test | change | verdict |
| --- | --- | --- |
| `TestAnAuditMutesALiarAndAllOfItOutlastsARestartAndARestore` | It failed once, with right labels said to fit nobody. In 1,500 simulated draws of its items that happens 21 times, and other mutes than the liar's 3 times, at e5761b12 and since. It now labels the first items of each shard, as many as were drawn there; no other choice was tried. It requires the drawn ones to differ. | Every assertion is kept. It no longer loads the very items that were drawn, which `test_a_class_is_renewed_once_the_audit_has_muted_one_of_its_two_teachers` does. An independent reading finds the assertions the same, and the items fixed at 67 of each shard. It no longer meets an unlucky draw, which CORE-51's expected failure now shows. |

## An independent check of the changes from 80eb5a67 to 2fa0fc5f

The check read the diff of every test that was changed, moved or deleted, and of the lab, the crosscheck and the lanes. It ran only the tests that it mended.
It found no time limit of 80eb5a67 raised, no replaced seed and no changed workload file. No test that passed has become an expected failure.

### Still weaker

| test | how it is weaker | why it stays so |
| --- | --- | --- |
| `TestWhatAllSitesLoseAlikeMutesNoneOfThem`, with half of a table a row off | It wanted nobody muted. `TestATableOfWhichHalfIsARowOff...` allows four sound sites of eight in a class. | [Check rows](check-rows.md) have replaced the leader's verdict, and such a table passes them. |
| The audit's tests with wrong tables, such as `TestAuditLabelsOfOtherItemsMuteNobodyAndProtectNothing` | The assertions are the same, but the slip also befalls the check rows, so the wrong labels no longer reach the ledger. | The same. Nothing protects sound sites from a slip that spares those rows, or from a table that is loaded with `--unchecked`. |
| `TestAVerdictAgainstTheLabelsSheltersNoCrudeLiar`, `TestAChangeOfTheVerdictFreesNoCrudeLiar` | A crude liar was muted even by a wrong column. Their successors want that only of a right one. | A column that is left out mutes nobody. |
| `TestAShiftExcusesNoNoiseInARareClassWhereNobodyIsScored` | An honest, shifted model is now muted beside the liar. | The rule has changed. |
| `TestTheLackOfAScoreExcusesNoLie` | An unscored constant is no longer muted. It must have no weight. | The rule has changed. |
| `test_a_kept_head_is_tested_again_on_other_patients` | Its successor shows only that a clearly worse head stays out. | The agent [no longer keeps the names of cases](contest-of-heads.md). |
| Four tests of a wrong clock at a restore or an override | They wanted a refusal, and now want a warning. | The numbers must still rise, on the same clocks. |
| The tests of clients and mixed clusters of releases 0.1 and 0.2 | They are deleted, or run against 0.3. | Those releases are [no longer served](old-programs.md). `outdated_test.go` runs their real programs, and wants a refusal with no upload lost. |
| The tests that moved into virtual time | Computing takes no time, and a sync takes 1 ms. The reboots and the read of labels beside narrow links are no longer held to their limits on real processes. | They would time the host. `LOGITX_REAL_TIME=1` still runs them that way. |

### Weaker without need, and mended

| test | what had been lost | now |
| --- | --- | --- |
| Four tests of holds in `test_agent_holds.py` | Their students had `upload = false`, which is not the default and rules out a contest. | They run both ways. With a contest, the model must be good again after a bad first round, and must not take a later one. |
| Two tests in the deleted `test_level_0.py` | Nothing restored a backup from before an upgrade from 0.1, with sites that had seen later generations. That can still happen. | `TestTheGenerationReturnsToABackupFromBeforeTheUpgrade` has both scenes, on the rules alone. |
| `TestABoxWhoseClockIsAheadHasItsModelsPutInOrder` | It had moved from level 2, which is still served, to level 3. | It runs at both. |
| `TestAnUpgradedClusterOfThreeGrowsIntoZonesWhileSitesUpload` | Its sites had this release's client in place of an earlier one. | They have that of 0.3. |
| `TestATokenEndsAlthoughItsHolderOvertakesEveryTry` | The thief now asks once and ignores a refusal, so the test could pass with a thief that never moved. | The thief must have got a new token during each of the three commands that end a stolen one. |
| The crosscheck's `exactBalance` | It passed if a site's line was missing. | It wants both lines. |

### As strict, or stricter

| tests | verdict |
| --- | --- |
| The schedules, seeds, workloads and limits of the tests that moved into virtual time | The same. None of those tests starves a node. Every kind of fault that torture draws still meets real processes under load, and so do narrow links, black holes and starvation. |
| The two tests of a leader that is paused again and again, and that of a narrow link that has healed | Stricter: 3 s, where 5 s and 25 s were tolerated. |
| The three tests of overload | Stricter: 400 receipts a second in place of 50, and the waits have ceilings. **One new ceiling was raised again,** from 9 s to 11 s for light sites, and 1877d893 gives no reason. Five runs gave 4.0 to 6.3 s, and real processes have given 12 s, so it was left. |
| Stored data in `test/compat` | As strict. Disks, logs, backups, exports and spools of 0.1, 0.2 and 0.3 are read, and so is the backup from before levels. The fixtures of level 2 are now those of release 0.3, in place of an earlier commit's. |
| The rolling upgrade's checker | Stricter: it no longer excuses a final `unknown_shard`. |
| Tests and drills that run `logitx open` after a restore or an override | As strict. Torture opens as early as it can, so its sites still meet a cluster that is recovering. |
| The two tests of full disks, the drill `full` and the probe `exactBound` | As strict. The absent site uploads once, so generation 2 is held in place of 1. |
| Expected failures that now assert a limit | As strict as they were, since each demanded its symptom. Most now also bound the harm. **None of them shows a fix.** `TestANodeThatHearsFromNobodyShowsAnEndedTokenNothing` is deleted, and the test before it asserts its limit. |
| Expected failures that now pass on the same scene | Stricter. |
| Expected failures that now pass on another scene | Not comparable. The restore's tests repeat the undone acts before they open. That of OPS-62 has three sites' proofs in place of one, that of OPS-70 no longer runs a node, and that of AGENT-77 lists its weights. The audit's tests of L-13 have check rows, and that of CORE-30 is reversed. |
| `TestAnEncryptedBackupIsRestoredWithLaterRevocationsInForce` | As strict. `restore` now refuses the list of another branch, one step earlier. |
| `TestMoreConnectionsGainATokenNoMoreOfALinkForSmallAnswers` | It must now pass, with the same bound. Its modelled socket reports what has been delivered. |
| The tests that moved to `internal/node/readpath`, and the parser that moved to `test/rerun` | The same. |

### The five that had been loosened since 14aac4f5

| what was still weaker | now |
| --- | --- |
| `TestAConsortiumRunsByTheGuide` did not bound the time of answers. | **Mended.** `TestVirtualSitesAreAnsweredInTimeWhileAConsortiumRunsByTheGuide` has the same load and checks with the old drain of one second. Its operator uses the API, and no site joins by a code. |
| Two poor hospitals could replace two good ones. | **Mended** by the contest: `test_two_poor_hospitals_do_not_replace_two_good_ones` passes with real agents. With no contest it is still a limit. |
| The crowd has a ceiling of 30 s on fewer than six cores. | **Still weaker there.** CI gives it 16 cores and 10 s. One run in virtual time had no gap over 0.03 s, but took five minutes of processor time and 12 GB, which is no help to a small machine. |
| Reads were held under 10% while uploads were late. | **Still weaker.** The system fails the old limit by design, since reads have a share of 35%. |
| Timed tests meet less noise in their own lanes. | **Still so** for those on real processes, which would otherwise fail by chance. |

### Later changes

| tests | finding |
| --- | --- |
| Eleven Python tests that moved to the clock of `lab/clock.py` | An independent check read them. Each keeps its limits, and five have gained one. `labels_come_from_the_cache` now models the silent link's time-outs. |
| `test_a_restored_box_does_not_count_twice_what_is_past_the_horizon` | The same check: its reader now asks one node at a time, as the test meant. Its assertions are the same. |
| The tests that moved to `test/lab/uploader`, `internal/node/status` and the wording of `exchange` | Their author reports no changed limit or assertion. Nobody else has read them yet. |
| `TestAlertsUseMetricsThatExist` | It first has a model scored, since an AUROC that cannot be had is now left out. Nobody else has read that yet. |
| `test_sites_with_no_code_end_up_with_better_models` | An independent check read it. It reads a copy of a killed agent's spool, since a read-only open fails beside a hot journal. Its limits and assertions are the same. |

## An independent check of the changes from 92dcf004 to 386bcaae

Someone who made none of them read the differences in the existing tests, the checkers, the planted bugs and the workloads, and compared them with their authors' reports.
The names of 33 tests are gone, and the reports account for all of them. The new tests, and the lab's uploader itself, were not read, apart from some successors that are named here.

**Verdict.** No fault test has another seed, and none that passed has a higher limit or is now expected to fail. The first table has all that is weaker or easier.
One test that passed then has [since been allowed to fail](#a-kill-under-overload-at-c1901071).

### Weaker or easier

| test | change | finding |
| --- | --- | --- |
| `TestASiteFarBelowItsShareNeverWaitsInAFlood` | Its model stores 80 MB a second, not 40. | Weaker. At 40 the light site now waits 25 ms, where it did not wait at all. |
| `TestAQueueIsNotTakenForDistance` | Its gate may grow to 32 MiB, where that of the test before it could grow to 64. | Not reported. The bound of 300 ms is now close to what the gate's own limit enforces. |
| The bench's auditor | It may open up to six times as many connections. | Not reported. Its own queue counted towards the time until an upload is readable. So a p99 above about 5,000 uploads a second can fall with no change in the nodes. |
| `TestVirtualStallOfLabelsWhileEveryLinkIsNarrower` | It may now pass, and a narrower scene with 10 s more grace must fail. | The old scene keeps its ceiling, so it catches as much. Only the new scene shows the bug every time. |
| Two tests of `health` on starved peers | They went with their rules. | Nothing now tests reads where a link is full and a starved peer is needed as well. |
| `TestAFullDiskDoesNotMakeUploadsQueueForTheirRefusals` | It went with `AdmitsFewer`. | Its successor shows only that a full node does not count towards the hold, and does not look at refusals. |
| Seven tests of the agent that give it an inverted or swapped table | Each confirms its table first. | Their assertions stay. A clinic that corrects such a table with no consensus to bear it out now needs that command too. |

### Not comparable

| tests | finding |
| --- | --- |
| Eleven of the Go uploader on its pace, gathering and grace, and one of the Python client | They went with the guesses that they tested. Their successors require exact counts for a window that the node gives. |
| `TestUploadsGoToTheHolders` | A site now uses one node, and the successor tests that. |
| `TestAnExchangeFromLevel0RefusesWhatNamesSomethingElse` | It was expected to fail. It now upgrades first, and asserts the case that remains as a limit (L-9). |
| The other tests of admission's controller | Their bounds are the same. The model now also reports each save and its own speed, as a node does. |
| `TestUploadsAreBrakedNearTheReserveOnlyIfSpaceCanBeFreed` | The same bounds hold for a reported backlog, and no longer for a wait. |
| The tests of `pace.Load`, `Table.Delay`, `waitingBlend` and `Work.Use` | That code is gone. |

### As strict, or stricter

| tests | finding |
| --- | --- |
| Those of REST-60, L-31, STALL-33, LIB-26 and AGENT-100 | They were expected to fail, and must now pass with the same limits. That of STALL-33 has one more input, and that of LIB-26 expects a refusal. That of KNOWN-A10 was among them, but [is an open bug's again](#a-kill-under-overload-at-c1901071). |
| Those that compare versions across a restore, and the cross-check's keepsake | They leave out the version's number. Four of them require the exact new one. |
| Both checkers' rules on a restore or an override | Stricter. No shard's newest version may fall. |
| The tests of the sweep | They have the same bodies and bounds, with the blending ahead in its place. |
| `TestVirtualRepairGoesOnAtThePaceOfSlowDisksAndPilesNothingUpAtItsPeers` | As strict. Its payloads now lie 52 kB apart, and only gaps of up to 32 KiB are read through, so each still costs a seek. |
| `TestABitThatFlipsJustAfterItWasUnpackedIsFound` and `TestRepairTakesNoPermitWhileANodeCatchesUpUnlessItOnlyDelaysReceipts` | They keep their cases, and have more. |
| `TestAPayloadCanBeReadEarlyButIsNotStoredUntilItsSync` | It still has payloads that are written and ones that are not. |
| The three planted bugs that quote new text | Each plants the same fault. |

### Later changes, up to 4d1bfdbb

| test | finding |
| --- | --- |
| The restores from a log that is cut anywhere, in `logbackup` | As strict. A first version stands for the backup's, and must then be the lost cluster's too. Every shard must now have a number of the new history. |
| `TestSharesNoRuleCodeWithTheServer` | It allows one more package, `rice`, which comes with `wire`. The checker does not import it itself. |
| `TestANodeIsWorthStayingAtOnlyWhileTheOthersAreCrowdedAndItAnswers` | It follows a new rule. Its three cases stay, with one more input, and it has a fourth. |

### A kill under overload, at c1901071

The test of KNOWN-A10's first case had become an ordinary one. It then failed once in 48 runs, with 3.65 s, and was marked as an open bug's again.
Someone who did not make that change compared its four forms, by reading only. All have the same settings, kill and limit of 3 s, and all fail if a promise of safety breaks.

| commit | test | a gap of over 3 s | ceiling | least uploads a second |
| --- | --- | --- | --- | --- |
| 80eb5a67 | `TestOverloadAndAKillHoldUpNoSite`, in real time | must occur | none | 50 |
| 92dcf004 | `TestVirtualOverloadAndAKillHoldUpNoSite` | must occur | 11.5 s | 400 |
| 4d1bfdbb | the same name | fails the test | 3 s | 400 |
| c1901071 | `TestVirtualOpenStallOfOverloadAndAKill` | may occur | 5 s | 400 |

**Verdict.** It is stricter than at 80eb5a67 and 92dcf004, and **weaker than at 4d1bfdbb**. The ordinary test was right, and the system was not fixed, so this is no replacement by a test as strict.
It withdraws the claim of a fix, which no release had made. It stands only as that, while the known issues list the bug as open.

- A change that put every run between 3 and 5 s would now pass. The needless advice to leave, which [cost 3.6 s](one-controller.md#what-we-got-wrong), was such a fault in some runs.
- The run with 3.65 s has not been traced, so it may have another cause than KNOWN-A10's.
- The lab's uploader now keeps to its window. So this test no longer shows the wait of clients that do not, as it did in its first two forms.

### Five tests of cold stores run in virtual time

CI failed `TestNodesWithColdStoresDivideTheSumsAndGiveTheSameLabels` once, when a node refused an upload as `no_quorum`. Its lane runs up to twenty clusters under the race detector on six cores, so we suspect starvation. We did not trace it.
The five tests of `internal/node/cold_test.go` have no limit on time, and now run in virtual time, with `TestVirtual` in their names. Their bodies are unchanged, so any refusal still fails them. They passed eight runs of eight.
Other tests of that package still upload in real time, and could fail in the same way.

## The changes since 1a5faed8

This list comes from the authors' reports, and from the differences of every test file that lost or changed a line. Making it was no check: no test was run for it.
The last column has the verdicts of [an independent check](check-of-passed-reads-and-moves.md#the-tests-that-were-changed), by someone who made none of the changes.
That check ended at d8e28d419. Of the tests that it does not name, it says that only names, signatures or the size of a cache changed, or that assertions were added.

### Weaker, easier or not comparable

| test | change | why | independent verdict |
| --- | --- | --- | --- |
| `TestVirtualStallOfAnElectionOnSaturatedDisks` | It is now `TestVirtualOpenStallOfAnElectionOnSaturatedDisks`, which may pass, with the same scene and ceiling of 8 s. The new `TestVirtualStallOfAnElectionOnSlowerDisksStill` has syncs of 250 ms and a ceiling of 10 s, and must fail. | The scene now keeps the limit of 3 s at times. | The same scene and ceiling, with a harder twin |
| `TestVirtualStallBehindPayloadsThatWereQueuedForANarrowLink` | It is now `TestVirtualOpenStallOfAKillBesideANarrowLink`, which may pass, with the same scene and ceiling of 7 s. A new twin keeps the node dead for 9 s. No test of STALL-10 must fail any more. | [A narrow link holds back pushes](sending-again.md#narrow-links), so the scene keeps the limit at times. | The same. It did not try the final form of the fix, 92b849e2 |
| `TestExchangesChangeWhileNodesFailUnderLoad` | It has a lane of 20 cores, where it was in one of 10. Its seeds and limits are the same. | Under the race detector it needs over four quick cores. It still fails on two. | **Easier** |
| `TestUploadsOverHTTP/windows` | An idle node's window must be at least 4, and not 16. | A quiet window now follows the site's rate. | **Weaker,** on purpose |
| `TestAnOvertakenReadKeepsItsConnectionUnlessItsNodeIsSilent` | A try whose answer comes after twice the silence timeout must now be kept, where it had to be given up. A new case, after twice the time to refuse, must be given up. | A try that has lost now keeps its connection for up to 5 s, which spares starved nodes a handshake. | It follows the product, and still tests both sides of the limit |
| `TestVirtualRepairGoesOnAtThePaceOfSlowDisksAndPilesNothingUpAtItsPeers` | Its peers give no order to fetch in, as those of release 0.3 do not. Its limits, payloads and disks are the same. The new `TestVirtualRepairInThePeersOrderCostsTheirSlowDisksFewSeeks` has peers that do. | An ordered repair ends before the 2,000 seeks for which the test waits. | As strict, for peers that give no order |
| `TestVirtualANodeBlendsForAPeerWhileItsOwnReaderOfTheShardWaits` | `TestVirtualAReadThatWaitsForABlenderHoldsNoTurnAndReadsNoPayload` replaces it, and still requires that the asker reads no payload. | Jobs for a peer are gone, and no read holds a turn while it waits for one. | As strict |
| the three tests of `node/delegate` | They went with their package. Those of `node/relay` flip every bit of a request and of an answer. `TestAJobThatPanicsEndsOnlyItsConnection` has no successor, though a passed read still catches a panic. | Reads are passed on and relayed. | **A gap:** no test makes a passed read panic at its owner |
| the planted bug "a peer's labels are kept with the previous version's sums" | It is gone, and four bugs of passed reads and earlier versions are new. | Its code is gone. | Not named |
| `TestSharesNoRuleCodeWithTheServer` | The checker's list of imports gained `base/multisha` and `base/memory`. | Package `wire` hashes with the first, and the generator of values takes a hint to the cache from the second. Neither has a rule. | **Slightly weaker:** the recorder tells unchanged blocks of a list by digests that `multisha` now makes |
| `TestLongListsAreBlendedAheadWithoutEvictingOneThatIsRead` | Its sums get 256 KiB, and not 1 MiB. | Sums take a quarter of the memory, and the test needs some not to fit. | Not named |
| `TestDecodingAlsoAgreesWithoutAVX512` | It runs `TestRowsOfEveryKindComeBack` in place of the two comparisons of kernels with their portable twins, which still run by themselves. | Those two kernels no longer have a form for AVX-512. | Not named |
| the load generator | It sends all uploads that go again at once, whatever its window, and says so in `Logitx-Again`. | The Python client does the same. | The timed tests that use it no longer show the waits of 0.3's clients |
| the load generator, with 1,000 sites or more | Sites open the connection for their scores before the clock starts. That spares the nodes about a core-second for each thousand sites. | The handshakes made the generator itself late. | Not named |
| the load generator's scores and fetches of calibrations | A try that loses keeps its connection, which spares a starved node a handshake. The Python client was neither changed nor compared. | They go the same way as the Go client's reads. | Not named |
| the helpers of `internal/node`'s tests that upload or pass a barrier | They ask again after `no_quorum`, as the helper for commands did already. Any other refusal still fails the test. | Under the race detector on crowded cores, a cluster can lose touch for 2 s. That failed `TestABitThatFlipsBeforeLabelsOrSumsAreSavedIsFound` once, in its uploads. These tests are not about time. | Not checked |
| `TestAStudentWhoReadsMoreShardsThanFitFindsSomeSumsAgain` | Its sums get 512 KiB, and not 1 MiB. Its assertions are the same. | It needs some not to fit. On slow cores the sums rest between two passes, and all of them then fitted. It now passes both if they always rest and if they never do. | Not checked |

### Stricter

| test | change | independent verdict |
| --- | --- | --- |
| `TestVirtualOpenStallOfOverloadAndAKill` | It is the ordinary `TestVirtualOverloadAndAKillHoldUpNoSite` again, and any gap of over 3 s fails it. In 64 runs the gap was 1.5 to 2.4 s. | Stricter |
| `TestASiteFarBelowItsShareNeverWaitsInAFlood`, `TestAQueueIsNotTakenForDistance` | They have their earlier figures again: a cluster of 40 MB/s, and a highest limit of 64 MiB. | Confirmed. The replaced figures also pass |
| `test_demo_in_small` | It also requires the scored patient. | Not named |
| `checkNewest` in `node/long_lists_test.go`, `TestACompactionThatCannotReadKeepsItsSegment` and `TestAFollowerTurnsToARestoredClusterAndNeverBack` | Each keeps its assertions, and has one more, which [a planted bug had shown to be missing](last-sweep-of-0.4.md#planted-bugs). | Not named |
| in `test_agent_report.py` and `test_window.py` | They also require the sites' metrics, and `Logitx-Again`. | Not named |
| in `uploader/answer_test.go` | It has one more case, an answer with a window. | Not named |

### With the same assertions

- Calls with new signatures or names are in `exchange/{hash,weights,triage}_test.go`, `admission/small_uploads_test.go`, `readpath/resident_test.go`, two tests of `test_agent_approval.py`,
  `TestAWindowFollowsTheSitesShare`, `TestOnlyTheLatestSegmentsStayMappedWithinTheBudget` and `TestKernelsAgreeWithTheirPortableTwins`.
- `exchange/records_test.go` names the new `Profile.Alone` as left out of a list of revocations, as `Profile.Triage` is, since the sites send it again.
- `node/cluster_test.go` can start nodes in zones, and the planted bug "a caller that has gone costs a rest" follows its changed line.

## After the final check

[The final check](final-check.md#the-tests-that-were-changed) judged the changes up to 98378675. These came later.

- `TestLimits` once waited two minutes in vain for one extra caller to be turned away. A flooding address still has twenty tokens a second looked into, and each answer is held for about a second, so one caller can probably stay among those twenty.
  The test now waits for forty refusals of the flood's own requests. Its flood and its other assertions are the same. It took 6 to 24 s when it passed before, and now takes 7.
- `TestStatusNamesTheUnreadableFileThatHasTheLastCopyOfAnUpload` expects "lacks it" of one upload, since the message now has the singular.
- The scene of `TestAnOverrideLosesNoUploadThatOnlyANodeThatDiffersHolds` once killed a node without a vote before it had synced the last entry. Its planted hash was then that of an earlier check, and it was outvoted before the override.
  6f5d18a0 waited two seconds before that kill. That changed a fault test's timing with no independent check, so it was undone, and the test can still fail at times.

## For release 0.5

An independent check judged the first eight rows. It found them as strict or stricter, with two reservations.
**The fault `starve` is easier than it was.** With the quota hidden from the node, the election scene's gaps were 3.6 and 3.2 s, against 2.7 and 2.3 s. No scene has a hidden cap yet. And the timed lanes no longer show what a busy host does.
Four more checks judged the other rows but the last, and found each as strict.

| test | change | why |
| --- | --- | --- |
| Every test with the fault `starve` | The node can read its quota. Limits, loads and seeds are the same. | A node [no longer infers one](bugs/FILE-202-stops-pass-for-a-quota.md), and a container shows it too. |
| The tests of `pace.Threads` | They follow the new rule, and require that stops with no quota change nothing. | The same. |
| `TestAnOverrideLosesNoUploadThatOnlyANodeThatDiffersHolds` | The second wrong node is stopped cleanly to have its row changed. The scene with the kill is now `TestAnOverrideLosesNoUploadThatOnlyAKilledNodeThatDiffersHolds`, which also takes a plan that says that this node did not answer. | The kill cost that node its last entries in 8 runs of 16, so it was outvoted early, and the plan rightly said so. Both scenes then lost no upload in 12 runs each. |
| `TestASiteCannotFloodTheLogWithModels` | It is `TestVirtualASiteCannotFloodTheLogWithModels`, in virtual time. The refusal must come within 10,000 requests, and the other site's first request must pass. | It had to outrun the refill of an allowance in real time. |
| `TestAReplacedReceiptOutlivesEveryDiskThatFirstHadIt` | It compares whole answers less the advice `slow`. | That advice is no part of a receipt. |
| The planner's tests | That of hot shards went with [its rule](bugs/LOG-204-moves-that-fill-disks.md). Zones must end within 3% of even, and not 21%. | |
| `TestAZoneMakesUpForItsVoterAndKeepsItAsAMember` | A removal must give a share to a member that has none, where it had to give none. | That was LOG-202. |
| The lanes | Timed lanes run first, beside no others, on at most two thirds of the cores. Each has the cores that it had, but the untimed lane `python` has 12 for 8. | A host takes time from a guest that is mostly busy. |
| `TestMutesAndANewRuleReachThoseWhoFollowALongList`, `TestAuditLabelsComeInPartsAndWrongOnesAreRefused`, and the crosscheck's probe of trimming | Every shard in use has an audit label. The assertions are the same. | They relied on [ADM-202](bugs/ADM-202-appended-shards-called-protected.md). |
| `TestARegionIncludesItsHospitalsAndALoneTeacherTakesItsClassAlong`, `TestEveryContributorIsOnExactlyOnePage`, `TestTheFiguresFollowTheSitesOverTheGenerations` | Their sites upload too. The assertions are the same. | They relied on [ADM-205](bugs/ADM-205-auroc-of-sites-with-no-upload.md). |
| `TestALateClinicIsJudgedByThinnedPredictions` | It sets up at level 3, and judges at level 4. | It used up the room by enrolment alone, which was [ADM-209](bugs/ADM-209-clinics-left-out-by-their-place.md). |
| `test/compat` | The tests of the last release run for both 0.3 and 0.4. `make check-upgrade` starts from 0.4, and loads its audit table with `--unchecked`. | The drill's table has no check rows. |
| `TestAConsortiumRunsByTheGuide`, `TestBackupsAtOnceLeaveOne`, `TestAnEncryptedBackupIsRestoredWithLaterRevocationsInForce` | They pass over the one file `.logitx-folder` when they list the backups. | The folder has [a mark](bugs/FILE-203-backup-in-a-bare-mount-point.md). |
| `test_the_triage_model_keeps_a_class_while_the_only_site_that_knows_it_is_away` | It confirms its inverted table. The assertions are the same. | It relied on [AGENT-205](bugs/AGENT-205-a-new-backbone-silences-the-witnesses.md). |
| The tests of AGENT-1, AGENT-77, AGENT-100, L-15, L-49 and LIAR-1 to LIAR-9 in Python, and that of L-13 | They asserted the harm as a limit. Each now asks for the right result, and is expected to fail. The scenes and the ceilings are the same. | These are open bugs. |
| `TestSharesNoRuleCodeWithTheServer` | The checker may also depend on `internal/base/cgroup`. | That code has moved out of `internal/base/memory`, and has no rule. |
| Two tests of the dashboard's login | They take "Serving, needs attention" beside "Healthy". | The verdict now counts silent exchanges, which other tests leave in their shared cluster. |
| `TestReleasesCatchEachOtherUpUntilTheUpgradeIsFinalized` | An old release that stops at a finalized node's disk may also name the remedy in the words of its payload store. | From level 4 that store [refuses it first](bugs/REST-206-an-old-release-harms-the-store.md). |
| `advanceClock`, in the tests of `internal/node` | It proposes a step again if no majority was in contact. No assertion has changed, and no independent check has seen this. | The step is set-up, and [failed once by chance](suite.md#release-05). |
