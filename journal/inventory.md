# What became of everything that the documents admitted

At commit 33f31e5 the README, the guides and this journal admitted 118 bugs, gaps and contradictions. Each got an id that begins with KNOWN.
An independent check compared every one with the code, the tests and the documents of commit e81d01a. It did so by reading, except where a row says that something was run.
The ids of promises, such as D15 or OP3, are those of [the list](promise-list.md). The ids of bugs are those of [the index](bugs/README.md).

| verdict | meaning |
| --- | --- |
| fixed | The named file of the journal has the fix and its test. |
| gone | It no longer happens, as the named test or run shows. |
| no promise | It is still so, and breaks no promise. |
| known issue | It is open, and the README lists it under the id that is named. |
| **unlisted bug** | It breaks a promise, and at e81d01a the README's known issues did not have it. |

**The tables are as of e81d01a.** Since then KNOWN-A15, A24, A29, C7, C10, C12 and S3 have been fixed, and so have the calibrations of KNOWN-C2. KNOWN-B5, B11, S4 and the rest of C1 and C2 have become known issues,
and the README's rows on lying sites now cover KNOWN-E2, E3, E5, E6, E8, E9 and E12. The contradictions have been corrected. [The index](bugs/README.md) has the present state of every bug that a row names.

## Time limits and hangs

| id | what it was | verdict | why |
| --- | --- | --- | --- |
| KNOWN-A1 | With two of five nodes down, one starved and one narrow, sites waited 4.4 s and labels came late. | known issue | The labels were mended by [STALL-3](bugs/STALL-3-reads-on-a-narrow-link.md). The wait is STALL-10. |
| KNOWN-A2 | Labels took over 20 s while every link was narrow and a node repaired. | fixed | [STALL-3](bugs/STALL-3-reads-on-a-narrow-link.md). |
| KNOWN-A3 | A power cut of all nodes behind narrow links gave gaps of 9 s. | known issue | [STALL-1](bugs/STALL-1-deferred-copies.md) removed one cause. What is left is STALL-7. |
| KNOWN-A4 | Cutting off two of five nodes gave a gap of 3.1 s with no slow node. | fixed | [STALL-6](bugs/STALL-6-proposal-under-a-snapshot.md). |
| KNOWN-A5 | Starved nodes, one of which lost its large packets, gave a gap of 3.3 s. | known issue | STALL-9. |
| KNOWN-A6 | Sites were slow to leave a follower that missed the leader's large packets. | fixed | [STALL-4](bugs/STALL-4-follower-that-misses-the-leader.md). |
| KNOWN-A7 | A narrow leader beside a dead node gave a gap of 3.1 s under heavy load. | fixed | [STALL-5](bugs/STALL-5-small-uploads-wait-for-large-ones.md). Other cases of a narrow link are STALL-10. |
| KNOWN-A8 | A rebooted node refused for 5 to 6 s beside one that lost large packets. | fixed | [OUT-6](bugs/OUT-6-fetch-waits-for-a-half-deaf-peer.md). The like beside a narrow link is OUT-8. |
| KNOWN-A9 | A satellite site waits too long through two faults in a row. | known issue | KNOWN-A9. |
| KNOWN-A10 | Overload gives gaps of up to 6 s. | known issue | KNOWN-A10. |
| KNOWN-A11 | A kill near the peak on fifteen machines made sites wait 17 s. | known issue | It is the second case of KNOWN-A10, and has no test. |
| KNOWN-A12 | Crowded shards with many readers stop receipts. | known issue | LOAD-2. |
| KNOWN-A13 | When a majority is slow, less is admitted, which cannot help. | known issue | KNOWN-A10 and STALL-11 cover such gaps. |
| KNOWN-A14 | The Go client sends a stale backlog, and the measure of gaps takes its refusals for progress. | no promise | Only the Python spool promises to look such a backlog up, and `stale` is the right answer. The measure stays weaker for it. |
| KNOWN-A15 | A cut-off node closes a kept connection without a reason. | known issue | KNOWN-A15, partly fixed. |
| KNOWN-A16 | A few refusals took 4.9 s. | no promise | That is within the 5 s. Later refusals are OUT-5. |
| KNOWN-A17 | A follower that is cut off from the leader alone refuses, and a broken snapshot starts again. | no promise | The other nodes serve, the refusal is retryable, and no time is promised for catching up. Snapshots that never took effect were [LEDGER-1](bugs/LEDGER-1-snapshots-without-end.md). |
| KNOWN-A18 | A running majority waits after a power cut beside a dead node, and in some other cases. | known issue | OUT-3. The other cases are the waits that F6 lists, in which no sound majority can be shown. |
| KNOWN-A19 | A stop could overtake the announcement of a reboot. | fixed | [KNOWN-A19](bugs/KNOWN-A19-announcement-missed.md). |
| KNOWN-A20 | One unreadable upload kept every rebooted node out of sync. | fixed | [KNOWN-A20](bugs/KNOWN-A20-one-unreadable-upload.md). |
| KNOWN-A21 | One bad sector and a power cut stopped the cluster. | fixed | [KNOWN-A21](bugs/KNOWN-A21-bad-sector-and-power-cut.md). |
| KNOWN-A22 | A node that went down in doubt, or has entries beyond an override, waits for an operator. | no promise | The cluster serves meanwhile. P2 and F9 require such a node to stop and keep its disk, and it says why. |
| KNOWN-A23 | Removing a dead node waits for a loss that waits for the removal. | no promise | D12 forbids declaring a loss while a member is silent, and the refusal names the way out (`TestARemovalThatWaitsForALostPayloadSaysHowToGoOn`). |
| KNOWN-A24 | Losing a zone while its vote moves stops the cluster. | known issue | KNOWN-A24. |
| KNOWN-A25 | A blocked shard holds up others for a second. | no promise | D24 allows about that long for the first refusal (`TestAnUploadThatCannotBeStoredDelaysNoOtherShard`). |
| KNOWN-A26 | If every state has a bad file, none can be repaired, and a snapshot needs free space. | no promise | The first is damage to a majority. In the second the other nodes serve, and `status` warns beforehand. |
| KNOWN-A27 | What needed a lost, replaced upload was refused as retryable. | fixed | [KNOWN-A27](bugs/KNOWN-A27-lost-replaced-upload.md). |
| KNOWN-A28 | The first labels after a reboot at full size take minutes. | no promise | No time is promised for a read from a cold disk. It has become slower with [KNOWN-C1](bugs/KNOWN-C1-kept-labels-change.md), and has not been measured since. |
| KNOWN-A29 | The pauses of a withdrawal and of a large expiry had never been measured. | **unlisted bug** | They were run on the rules alone, on shared cores. An expiry of 2.4 million uploads took 0.63 s. An erasure after half an hour at 25,000 a second took 2.7 to 5.2 s, against P4's 3 s, and leaves 1.8 GB to be saved again. New test: `TestAnErasureAfterHalfAnHourAtThePeakDoesNotStopTheLedger`. |
| KNOWN-A30 | A forked Python child might inherit a held lock of a system library. | no promise | It has never been seen, and it would hang that child without touching what is spooled. No test excludes it. |

## Lost data

| id | what it was | verdict | why |
| --- | --- | --- | --- |
| KNOWN-B1 | Sites were not told that a fork had dropped their receipts. | fixed | [KNOWN-B1](bugs/KNOWN-B1-sites-not-told-of-a-fork.md). The fork itself is KNOWN-B5. |
| KNOWN-B2 | A forked node discarded its ledger after an override. | fixed | [KNOWN-B2](bugs/KNOWN-B2-forked-node-discards-its-ledger.md). |
| KNOWN-B3 | An override could lose more than its plan said. | fixed | [KNOWN-B3](bugs/KNOWN-B3-override-counts-unread-copies.md). |
| KNOWN-B4 | A sole voter served from an old disk. | known issue | KNOWN-B4. The survivor of an override is fixed, and the founder is not. |
| KNOWN-B5 | The fence cannot see a majority that is rolled back together, or one node that is restored with its marker or its memory. | **unlisted bug** | A majority is beyond the promises, but one node is not (D15, F1). In a run, a receipt was forgotten and its retry got another. No fix is possible on the node. New test: `TestAReceiptSurvivesOneNodeThatIsRestoredWithItsMarker`. |
| KNOWN-B6 | A fork could be overwritten unseen. | fixed | [KNOWN-B6](bugs/KNOWN-B6-fork-overwritten-unseen.md). |
| KNOWN-B7 | Under saturation, uploads stayed on a bare majority while `status` was content. | fixed | [STALL-1](bugs/STALL-1-deferred-copies.md). Copies can still lag under overload, which `status` shows, and a majority is all that P1 needs. |
| KNOWN-B8 | On full disks, shards can lose their labels although no upload is accepted. | no promise | Each receipt's fate says `expired`, D23 lets a generation end when a site is turned away, and OP7 states both cases. |
| KNOWN-B9 | If every node's files are deleted, each exits at once. | no promise | That is the loss of every disk, and OP5 promises the exit. |
| KNOWN-B10 | Damage to a file's last record passes for a torn write, and the file is not kept. | no promise | The two leave the same bytes, and M5 says that a torn write is not damage. The fence treats the disk as an old one. |
| KNOWN-B11 | An unsent model in a restored image can replace later work. A damaged spool sends nothing, and two boxes with one file supersede each other. | **unlisted bug** | The first breaks Y5, and [cannot be told from new work](spool-and-revisions.md). The second is told as `not_received`, and the third is two sites under one name. New test: `TestAnUnsentModelOfAnOldImageReplacesNoLaterOne`. |
| KNOWN-B12 | A restore revives revoked tokens, and a wrong clock can make version numbers fall. | known issue | KNOWN-B12, for the clock. OP11 promises only the backup's instant. |
| KNOWN-B13 | Older formats cannot be converted, and an old release once spoilt a newer directory. | no promise | G5 promises a refusal and no upgrade. In a run, 33f31e5 refused a new directory and changed no file, and the new release then started on it. |

## Wrong answers

| id | what it was | verdict | why |
| --- | --- | --- | --- |
| KNOWN-C1 | A bit that flipped in cached or saved labels was served. | fixed, but for an **unlisted bug** | [KNOWN-C1](bugs/KNOWN-C1-kept-labels-change.md). A flip in the middle of a blend is still never found, against P2. It has no test. |
| KNOWN-C2 | A wrong state answers until a check reaches it, and an overwritten value is never found. | fixed, but for an **unlisted bug** | [KNOWN-C2](bugs/KNOWN-C2-overwritten-wrong-version.md) covers slots and versions. A wrong calibration still gives wrong labels for up to 17 minutes, and a wrong archived row a wrong list for hours, against D5. New test: `TestACalibrationInWhichABitHasFlippedIsNotUsedForLabels`. |
| KNOWN-C3 | A wrong majority outvotes the right node, and forks that never meet both go on. | no promise | P2 promises that a difference is found and that the node which differs stops, and both hold once the nodes meet. How forks arise is KNOWN-B5, KNOWN-B4 and SEC-12. |
| KNOWN-C4 | A finally refused upload could later count. | fixed | [KNOWN-C4](bugs/KNOWN-C4-final-refusals-that-lift.md). |
| KNOWN-C5 | A receipted upload could be told `superseded` after 1,024 models. | fixed | [KNOWN-C5](bugs/KNOWN-C5-forgotten-model.md). |
| KNOWN-C6 | A score might be fitted to a validation set that an override had given up. | no promise | By reading, it cannot happen. A node that holds such a set has entries beyond the override's, and stops, and a node that rejoins voids the request's barrier. No test shows this. |
| KNOWN-C7 | `status` overclaims beside a disk that has just hung, unread damage, a read that hangs, or a disk mounted below the data directory. | **unlisted bug** | All break OP3. The first two cannot be mended. Since [STORE-2](bugs/STORE-2-unwritable-payloads.md), each store's folder is probed, which should show a mounted disk that hangs. A hung read is never noticed. New test: `TestAReadThatHangsOnOneFileIsTrouble`. |
| KNOWN-C8 | `status` is gloomy for 5 s after full disks and exits with 0, and `/readyz` ignores full disks. | no promise | It claims too little, its help gives the exit status, and O5 asks only for a sound node with a majority. |
| KNOWN-C9 | A withdrawal made the last version impossible to recompute. | fixed | [KNOWN-C9](bugs/KNOWN-C9-withdrawal-erases.md). |
| KNOWN-C10 | The agent misses weights that nothing names, and a deleted record or `fixed` makes a stale model new. | **unlisted bug** | A deleted record breaks N3, although the spool has the model's date. New test: `test_a_deleted_record_does_not_make_a_stale_model_new`. The search for files was widened by [SITE-1](bugs/SITE-1-old-weights-under-a-new-digest.md), `files` lists the rest, and A15 covers `fixed`. |
| KNOWN-C11 | Importing a site again with another kind was ignored, and `backup -` writes a file of that name. | fixed | [RULE-5](bugs/RULE-5-enrolling-again.md). `backup` promises only to write the file that it is given. |
| KNOWN-C12 | An outvoted node goes on writing its ballast, and a node needs stable inode numbers. | **unlisted bug** | The first breaks G3, though no data is touched. New test: `TestANodeThatIsOutvotedWhileItRunsWritesNothingMore`. The guide asks for a local disk, which meets the second. |
| KNOWN-C13 | An enriched validation set inflates the probabilities, and a rare class is not calibrated. | known issue | LIAR-4, for the rare class. C3 promises calibration to the set that the operator gives, and the guide says how to draw it. |

## Waits that were not traced

None of these has been reproduced. At e81d01a the file of LOAD-3 named only the first two, though its row in the README describes them all.

| id | what was seen | verdict | why |
| --- | --- | --- | --- |
| KNOWN-U1 | Receipts stopped for 125 s with every disk saturated. | known issue | LOAD-3. |
| KNOWN-U2 | A node went on catching up for 23 s after its link had healed. | known issue | LOAD-3. |
| KNOWN-U3 | Uploads waited 7 s at a cut-off node on a crowded machine. | known issue | LOAD-3. It resembles OUT-5. |
| KNOWN-U4 | Seven schedules had gaps of up to 5.3 s on a crowded machine. | known issue | LOAD-3. They resemble STALL-11. |
| KNOWN-U5 | About 30 early schedules had waits of up to 31 s, of which six were traced. | known issue | LOAD-3. |
| KNOWN-U6 | A cut-off node took up to 11 s to refuse, beside other load. | known issue | LOAD-3. It resembles OUT-5. |
| KNOWN-U7 | A reader had no answer for 5 s under a flood. | known issue | LOAD-3. [SEC-1](bugs/SEC-1-requests-without-a-token.md) and [SEC-3](bugs/SEC-3-port-stops-accepting.md) mended possible causes. |
| KNOWN-U8 | Nine nodes on narrow links had a gap of 4.3 s before any fault. | known issue | LOAD-3. |
| KNOWN-U9 | About ten tests failed at a load average of 400. | no promise | No record was kept that shows a broken promise. Starved nodes now have tests of their own, under STALL-11 and OUT-5. |
| KNOWN-U10 | Separate machines had gaps of up to 2.7 s with no fault, and a backup once cost 3 s. | no promise | None was over 3 s. The backup has been changed since, and that run was not repeated. |
| KNOWN-U11 | One clinic had no receipt for 15 s under a flood, and zones once took 9 to 13 s to resume. | known issue | LOAD-3. |

## The consensus, and naming a site

The figures are the earlier ones, and were not measured again.

| id | what it was | verdict | why |
| --- | --- | --- | --- |
| KNOWN-E1 | A hospital that sends loud noise costs 0.011 AUROC. | no promise | That ruins nothing, and C2 still bounds each label. It is above the 0.006 that S8 quotes for a crude lie, and docs/design/security.md gives both. |
| KNOWN-E2 | A hospital that knows the reference labels costs 0.17, and a clinic 0.091. | known issue, and an **unlisted bug** | LIAR-9 names only the hospital. |
| KNOWN-E3 | A quiet, tuned hospital costs 0.019 and is seldom named. | **unlisted bug** | The cost is within S8, but R4 promises the name. |
| KNOWN-E4 | A liar shed its warning by having a later model scored. | known issue | LIAR-2, partly fixed. |
| KNOWN-E5 | One tuned hospital of three costs 0.14, and under three voices nobody is outvoted. | known issue, and an **unlisted bug** | LIAR-1 covers one or two voices. Three hospitals are outside S8's conditions, but R4 has none. The operator is warned. |
| KNOWN-E6 | Where every site is weak, one tuned hospital costs 0.061 in the class. | **unlisted bug** | It is within S8's conditions, and twice its figure. |
| KNOWN-E7 | Colluding hospitals or regions ruin the labels. | no promise | The promise is about one site. |
| KNOWN-E8 | A planted finding, or a fault in a few shards, is named only at times. | **unlisted bug** | R4 promises the name. |
| KNOWN-E9 | Sound sites get warnings beside liars, or without a validation set. | **unlisted bug** | With one crude hospital there were 61 passing warnings, so the operator is not plainly told which site it is (R4). |
| KNOWN-E10 | What only clinics know reaches the labels only in part. | no promise | It does reach them, and no share is promised. |
| KNOWN-E11 | Without a validation set, shifted hospitals and broken clinics do harm. | known issue | LIAR-4, for what one site can then do. The rest takes many sites. |
| KNOWN-E12 | The operator's AUROC cannot see a fault that is only in the uploads. | **unlisted bug** | Beside a liar that is not named (KNOWN-E3), nothing shows the operator the loss. Otherwise the warnings do, and Q3 promises that they change no label. |
| KNOWN-E13 | With the default bound, nightly clinics are heard for a third of the day. | no promise | P3 requires their uploads to expire, and the guide says which bound to choose. |

## Security

| id | what it was | verdict | why |
| --- | --- | --- | --- |
| KNOWN-S1 | A participant can work out another site's upload. | no promise | Only data and weights are promised to stay at a site. |
| KNOWN-S2 | A patient site can work out the validation labels. | no promise | S9 says only that no route gives them out. |
| KNOWN-S3 | A token's surplus connections can hide large headers. | **unlisted bug** | By reasoning, one caller can exceed the 80 MiB, against S6. It has not been run, and has no test. |
| KNOWN-S4 | Floods from very many addresses, or of handshakes, keep new sites out. | **unlisted bug** | Many addresses are many callers, but one caller's flood of handshakes breaks S6, and needs a firewall. The README had it only as a limit. |
| KNOWN-S5 | A participant's requests are not limited, and three readers can take all exports. | no promise | One reader gets one export, and reads take turns. Slow exports were [STORE-3](bugs/STORE-3-slow-exports-fill-disks.md), costly lookups [SEC-2](bugs/SEC-2-fate-of-an-old-receipt.md), and long lists are LOAD-2. |
| KNOWN-S6 | With 20,000 sites enrolled, strangers may use 1 GB, and some floods were never run. | no promise | The stated limit grows by 48 KiB for each enrolled site. The floods are a gap in the tests. |
| KNOWN-S7 | Quotas add up to more than the disk. | no promise | The promise is about one site, and OP6 covers full disks. |
| KNOWN-S8 | A removed node's certificate stayed valid. | known issue | SEC-5, partly fixed. |
| KNOWN-S9 | There is one administrator's token, nothing is encrypted at rest, and an override took a replaced token. | fixed | [SEC-4](bugs/SEC-4-replaced-token-overrides.md), for the override, which leaves SEC-13. The rest is not promised. |
| KNOWN-S10 | A withdrawn site's values stayed in saved sums and backups, and the monitoring port gives AUROCs. | fixed | [STORE-5](bugs/STORE-5-leftover-values-in-sums.md), for the sums. The guide states the rest, which is not promised. |

## Contradictions in the documents

These break no promise by themselves. The last column is the state at e81d01a.

| id | what it was | state |
| --- | --- | --- |
| KNOWN-D1 | The promise about slow nodes had been weakened. | "Is meant to be" is gone. "At any load" was still missing, and the README gave no times. |
| KNOWN-D2 | The README understated the gaps of crowded shards. | Corrected, as LOAD-2. |
| KNOWN-D3 | The README understated or omitted several waits. | Corrected, but for the waits that LOAD-3's file leaves out. |
| KNOWN-D4 | Three pages disagreed on what one liar can do. | The README now points to its known issues. The design and the page on security still disagreed. |
| KNOWN-D5 | A warning was said never to go early, and always to come within 10 s. | Still there. |
| KNOWN-D6 | Every difference was said to be found, beside a list of those that are not. | The list is now whole. The exceptions were not among the known issues. |
| KNOWN-D7 | The guide both forbade and allowed deleting `labels/`. | Gone with that folder. |
| KNOWN-D8 | The guide said that the cluster always resumes by itself, and loses no work. | Still there, though two of its causes are fixed. |
| KNOWN-D9 | No promise was said to depend on the clock. | Corrected. |
| KNOWN-D10 | Every promise was said to hold for any minority of zones. | The design still understated KNOWN-A24. |
| KNOWN-D11 | Seven hours was given as a firm bound on reading the validation labels. | Still there. |
| KNOWN-D12 | The checker assumed that no final refusal ever lifts. | True since [KNOWN-C4](bugs/KNOWN-C4-final-refusals-that-lift.md). |
| KNOWN-D13 | The client's guide omitted a false `superseded`. | That answer is gone. The guide did not yet name the `too_old` that replaced it. |
| KNOWN-D14 | The vote was said to stop every liar, and to drop noise. | The first is corrected, and the second was still there. |
| KNOWN-D15 | Runs were said to have broken no promise, by a checker that does not judge gaps. | Still there. |
| KNOWN-D16 | Four sentences of this journal were out of date. | Still there. |

## Tests that were loosened, and gaps in them

A gap in the tests breaks no promise by itself, so each row says only whether the gap remains.

| id | what it was | state |
| --- | --- | --- |
| KNOWN-T1 | The test that loud noise is harmless was deleted while it failed. | It remains deleted, with the property: see KNOWN-E1. |
| KNOWN-T2 | Floods and heavy runs were given quiet machines after they had failed. | They still run alone. Starved nodes are now tested on purpose, under STALL-9, STALL-11 and OUT-5. |
| KNOWN-T3 | No test played the failing seeds. | Closed. Those that still fail are among the `TestOpenStall` tests, and STALL-3, STALL-4 and STALL-6 have tests of the others' causes. |
| KNOWN-T4 | The black-box check excuses the closing of a kept connection. | The excuse remains, and KNOWN-A15 now has a test of its own. |
| KNOWN-T5 | Torture excuses a node for 10 s, gives a silent fault 3.5 s, and judged no client across an override. | Clients are now judged across an override, which found LEDGER-12. The allowances remain. |
| KNOWN-T6 | The lab's checker knows neither changes of members, slices nor exact weights. | It remains. The black-box check covers changes of members, zones and weights. |
| KNOWN-T7 | Some tests retry, or wait far longer than the promise. | It remains, for example in the 20 s of `internal/ledger/health/zones_test.go`. |
| KNOWN-T8 | The simulations left out a zone that is lost while its vote moves, overrides, and the passing of time. | The first has a test, under KNOWN-A24, and the seeded simulation now has overrides. We saw no change to the rest. |
| KNOWN-T9 | The present code had met no real power cut on separate machines, and no failing disk. | It remains. [The fifth check](fifth-check.md) dropped unsynced writes on one machine. |
| KNOWN-T10 | The last change had hardly been checked from outside. | The fifth check covers 4f170a1. `slow-node.toml` has still not been run at full size. |
| KNOWN-T11 | Many things had never been checked from outside, or run at all. | The fifth check added overrides under load, a spoilt state and `Logitx-Slow`. A restore at full size, the Dockerfile, the compose file, the drop-in for a second device and the lines for other init systems have still not been run. |
| KNOWN-T12 | Some tests are skipped where their condition does not hold, and four targets are outside `make test`. | It remains. STORE-2's test has joined them, since it needs a folder that can be made immutable. |
