# The known issues of release 0.3, by family

Release 0.3 listed well over a hundred ids. Most belonged to a few families, each with one cause, so release 0.4 changed the cause and not the cases.
This page says what became of every id. [The known issues](../docs/known-issues.md) have the present conditions and remedies, and [bugs/](bugs/README.md) has each id's page.

A *limit* is a case in which the right and the wrong answer follow from the same inputs. Its test passes when it sees the limit. An *open* bug's test is expected to fail.

Nearly every fixed id had a test in release 0.3 that was expected to fail, though [some of the new tests play another scene](changed-tests.md). Those of the erased uploads in damaged files, and of CORE-63's leader, fail on the commits before their fixes.
Those of OPS-60, OPS-61 and the sites' addresses need names that came with their fixes, so they cannot run on the earlier code.

## Restores

The cause was that a restore rebuilt the lost history from a list, the operator's memory and the sites' resends. It now [replays the log](log-backup.md), and [starts closed](closed-after-a-restore.md).

| id | state | test |
| --- | --- | --- |
| L-8 | fixed with a log backup; otherwise a limit | `TestAfterAReplayAStaleUploadIsRefusedThoughNoSiteHasCalled`; `TestUndoneGenerationsReturnOnlyWithASiteThatHasSeenThem` |
| L-44 | the same | `TestAModelThatIsDatedJustAfterAReplayIsFresh`; `TestAModelThatIsDatedBeforeTheGenerationReturnsHasTheBackups` |
| OPS-50 | the same | `TestAfterAReplayARaisedBoundHolds`; `TestTheBackupsBoundHoldsForTheUndoneGenerations` |
| OPS-25 | the same | `TestAfterAReplayNoSiteWaitsForAShortenedPeriod`; `TestSitesThatAwaitBackingAreCountedUntilThePeriodIsRepeated` |
| REST-13 | the same | `TestAScoreOutlastsTwoReplacementsOfItsSetAndAReplay`; `TestUndoneScoresAreMadeAgainOnlyOnTheLastTwoSets` |
| REST-14 | the same | `TestAfterAReplayAnErasureEndsTheLostUploadAndSparesTheUnsentShards`; `TestAnUndoneReceiptIsErasedOnlyIfItsClientNamesIt` |
| REST-31, and other weights after a resend | the same | `TestAfterAReplayAnUploadReturnsWithTheScoreThatItHadOrWithNone`, `TestALostUploadReturnsWithItsLineWhateverHasChangedSince`; `TestAnUndoneUploadGetsTheScoreThatItMayHaveHad` |
| L-56, L-58 | fixed | `TestAfterAReplayAnAppendedClassKeepsItsPlace`, `TestOnlyWhatIsAppendedWhileClosedCountsAsRepeated` |
| OPS-53, OPS-55 | fixed | `TestAfterAReplayAReplacedSetScoresNothingAndTheScoresOnTheNewOneStay`, `TestASetThatHadBeenReplacedScoresNoNewModel` |
| OPS-35 | fixed | `TestAfterAReplayAnUnscoredSiteHasNoWeight`, `TestAnUnscoredSiteGetsNoWeightAfterARestoreHasUndoneTheFirstSet` |
| REC-21 | fixed | `TestAnUploadThatWasMutedAfterTheListStaysSoWhenTheMuteEnds` |
| SITE-134 | fixed; a limit for the client of 0.3, with no log backup | `test_saved_predictions_are_not_scored_on_another_validation_set`; `test_a_client_of_0_3_is_scored_on_whatever_labels_take_an_undone_sets_name` |
| REST-37, OPS-72 | fixed: the plan names what it leaves out, to be repeated while closed | `TestWhatAnOverrideLeavesOutOfItsListIsNamed`, `TestThePlanOfAnOverrideNamesWhatItWillNotApplyOfItsList` |
| SITE-115 | fixed: a rehearsal has a new authority | `test_a_rehearsed_restore_gets_no_site_that_never_heard_of_the_move` |
| An override's list is at most 16 MiB | a limit, with a way round it while the cluster is closed | `TestAnOverrideRefusesAListOfOver16MiBAndGoesOnWithoutIt` |
| REST-60, which was found since | fixed: an incarnation begins with a version of every shard | `TestAShardsVersionDoesNotFallAtARestore` |

## Clocks

The cause was that a wall clock ordered backups and lists. [The audit log's length now does](clocks-and-backups.md).

| id | state | test |
| --- | --- | --- |
| OPS-60 | fixed | `TestNoClockMakesTheNumbersOfRestoresFall` |
| OPS-61 | fixed | `TestABackupThatIsDatedTooLateHidesNoLaterOneAndNoLackOfOne` |
| OPS-62, OPS-65 | fixed, once three sites have called | `TestAStaleUploadIsRefusedAfterTheRestoreOfABackupThatIsDatedTooLate` |
| OPS-70 | fixed | `TestANodeWhoseClockIsBehindSaysThatTheBackupIsOld` |
| OPS-71 | fixed | `TestARestoreTakesANewerListThatASlowClockHasDated` |
| OPS-64 | fixed; a refusal and a site's corrected clock are left as limits | `TestANodeWhoseClockIsBehindLetsNoOldModelIn`; `TestANodeWhoseClockIsAheadCostsANewModelARefusal`, `TestASitesClockThatIsCorrectedBeforeTheSendingMisordersOnlyModelsWithinItsError` |
| KNOWN-B12 | a limit | `TestVersionsFallBehindAHistoryOfWhichNoRecordIsLeft` |

## Old programs

These needed a client of 0.1 or 0.2, or a cluster below level 2. [Neither is served](old-programs.md).

| id | state | test |
| --- | --- | --- |
| SITE-96, REST-32, REST-36, REST-44, LEAD-13 | fixed: the client is refused | `TestOutdatedSitesAreNamedAndThenRefusedAndLoseNoUpload`, `TestAnOutdatedSiteIsRefusedAtLevel2WhileUndoneUploadsMayReturn` |
| KNOWN-B11, L-45 | fixed likewise; a limit for a client that sends no `made` | `TestModelsThatDoNotSayWhenTheyWereMadeCountInOrderOfArrival` |
| API-9, PAGE-8, L-29, and lists and replaced tokens from below level 2 | fixed: nothing is served below level 2 | `TestAClusterBelowLevel2IsBackedUpMendedAndFinalizedBeforeItServes` |
| L-9 | fixed; a limit between two exchanges of 0.1, for a client that names no authority | `test_predictions_do_not_go_to_a_new_cluster`, `TestAnExchangeFromLevel0RefusesWhatNamesSomethingElse` |
| LIB-26 | fixed: the client waits if it cannot tell. What the old program does to its own spool is a limit | `test_no_upload_is_lost_beside_a_hidden_program_of_0_2_that_has_copied_its_spool` |

## The audit and the vote

The cause of the wrong verdicts was that the leader judged labels by predictions. The table is now [tested on check rows](check-rows.md).

| id | state | test |
| --- | --- | --- |
| CORE-51 | fixed | `TestAnUnluckyDrawDoesNotDiscreditRightLabels` |
| L-61 | fixed; what a liar costs in such a class is a limit | `TestBlindHospitalsThatAgreeDoNotDiscreditRightLabelsOfAClassWithFewValidationCases`; `TestBlindHospitalsAndALiarCostARareClassNoMoreThanItsBoundOnlyIfTheAuditHasCasesOfIt` |
| Two quiet liars pass for wrong labels; the only teacher is not muted | fixed: there is no verdict | `TestNeitherAWrongTableNorANewLeaderFreesALiar`, `TestTheOnlyTeacherOfAClassCannotSwitchTheAuditOff` |
| L-13 | fixed; a slip that spares the check rows is a limit | `TestAnAuditColumnWithZeroAndOneSwappedDoesNotMuteALoneSite`; `TestATableOfWhichHalfIsARowOffMutesSomeSoundSitesButNeverAWholeClass` |
| CORE-30 | closed as intended, since the mute raises the AUROC | `TestAShiftedModelIsMutedWhereNobodyIsScoredUntilItIsScoredItself` |
| CORE-33 | a limit | `TestWeakModelsThatSitOutOfAClassLeaveItNearTheirMean` |
| L-14 | a limit | `TestBlindHospitalsThatUploadFirstCostASpecialistLittleInAClassWithFewCases` |
| L-47 | a limit | `TestAWrongValidationColumnWithUnderTenCasesFlattensItsClassButKeepsTheRanking` |
| L-12 | a limit | `TestOneHospitalOfEightCannotRuinTheLabelsButThreeCan` |
| LIAR-1 | open | `test_with_no_audit_a_clinic_cannot_ruin_a_class_that_one_hospital_knows` |
| LIAR-4 | open | `test_one_clinic_cannot_ruin_a_class_of_shifted_hospitals` |
| LIAR-5 | open | `TestALieBesideAnUnscoredClinicCostsNoMoreThanItsBound` |
| LIAR-9 | open | `test_with_no_audit_a_hospital_that_knows_the_labels_cannot_harm_a_class` |
| LIAR-10 | a limit | `TestWhatOneClinicKnowsReachesTheLabels` |
| LIAR-2 | a limit | `TestPlantingTheHighestHonestValueIsNamedUnlessASecondScoreHidesIt` |
| LIAR-8 | a limit | `TestAMisplacedClassAmongWeakPeersGoesUnnamedAndCostsLittle` |
| LIAR-11 | a limit | `TestSoundClinicsAreNamedOnlyIfTheirModelsHaveVeryFewFeatures` |
| RULE-2 | a limit | `TestAClinicWithAFaultIsNamedWhileTheHospitalsInherit` |

## The agent's model

The cause was that the agent judged its teachers by their labels and counts, and its cases by their names. Its heads now [compete on the validation set](contest-of-heads.md).

| id | state | test |
| --- | --- | --- |
| L-15 | fixed where there is a contest; otherwise open | `test_two_poor_hospitals_do_not_replace_two_good_ones`; `test_with_no_contest_poor_hospitals_do_not_replace_as_many_good_ones`, `test_a_later_hospitals_withdrawal_ends_a_hold_with_a_warning` |
| AGENT-64 | the same | `test_hospitals_that_outvote_the_others_for_one_round_leave_the_better_model`; `test_with_no_contest_the_guard_holds_a_bad_round_back` |
| L-48 | the same | `test_a_class_of_clinics_is_held_when_most_of_them_lose_their_skill` |
| AGENT-6 | the same | `test_a_blind_teacher_does_not_harm_a_clinic_with_two_cases_of_a_class`; `test_with_no_contest_a_blind_teacher_harms_some_clinics_with_four_cases_of_a_class` |
| SITE-136 | fixed; easier cases are a limit | `test_a_kept_head_is_not_tested_on_its_own_cases_under_new_names`; `test_simulated_sites_lose_no_more_than_the_known_limits` |
| SITE-138 | fixed | `test_a_model_that_has_seen_the_held_out_cases_does_not_keep_out_a_better_one` |
| L-49 | open | `test_forty_cases_learn_from_a_shifted_consensus_of_fewer_voices` |

## Direct fixes

| id | state | test |
| --- | --- | --- |
| ADM-17 | fixed; a thief can still hold up a rotation | `TestALateRevocationThatInsistsEndsNoLaterToken`; `TestAThiefWhoReservesCannotHoldUpARevocationOrARecovery` |
| L-27 | fixed; totals are not limited | `TestMoreConnectionsGainATokenNoMoreOfALinkForSmallAnswers` |
| FILE-43 | fixed; pixels are a limit | `TestTheOrderOfItemsMayNotCarryValidationLabels`, `TestAnArrayOfLabelsGetsTheChecksThatATableGets`; `TestLabelsInPixelsOrInTheWordsOfUnderTenCasesAreNotSeen` |
| AGENT-91 | fixed | `test_the_data_that_a_function_names_is_kept_once` |
| SITE-142 | fixed | `test_a_disk_that_has_room_for_items_has_room_for_a_rollback` |
| SITE-131 | fixed, within a limit | `test_versions_that_have_been_through_json_give_the_rows_in_the_same_order`; `test_a_reader_that_did_not_make_a_dataset_does_not_guess_its_order` |
| AGENT-77 | fixed, within a limit | `test_a_function_grows_older_while_it_cannot_be_loaded`; `test_a_function_is_no_older_than_weights_that_come_late` |
| FILE-44 | fixed, within a limit | `test_a_negative_of_14_bits_with_a_black_marker_is_not_misread`; `test_a_negative_of_14_bits_with_a_black_line_across_it_is_read_as_paper` |
| CORE-63 | fixed for the leader and the refusal; the rest is a limit | `TestALeaderWhoseDiskIsFullHandsOverTheLead`, `TestNodesWithNoRoomForTheirLogsSaySo`, `TestAStateDoesNotOpenWithNoFreeInodesAndIsWholeOnceThereAreSome`, `TestANodeWithNoRoomForItsStateAppliesNoMoreUntilThereIsRoom`, `TestAnEntryTakesAboutAHundredBytes` |
| Erased uploads in damaged files | fixed | `TestAnErasureDeletesTheDamagedFilesOnceTheirRepairHasEnded` |
| Sites' knowledge of new addresses | fixed | `TestTheAddressesThatASiteWasGivenLastCountWhicheverNodeGaveThem` |

## Limits that no design removes

| id | why | test |
| --- | --- | --- |
| OUT-3, L-28 | A power cut and a restored image leave the same bytes. This departs from the fourth promise. | `TestAPowerCutBesideADeadNodeWaitsForAVouch`, `TestTheSurvivorOfAnOverrideWaitsForAVouchAfterAPowerCutBesideItsDeadMembers` |
| KNOWN-B5 | An image with its marker has the bytes of a healthy node. | `TestANodeThatIsRestoredWithItsMarkerCanCostAReceipt` |
| KNOWN-B4 | A founder's old image has the bytes of a cluster of one after a power cut. | `TestAFounderServesFromAnImageOfItsMachineFromBeforeItGrew` |
| L-40 | A cut-off node looks dead, so a false vouch cannot be detected. | `TestAFalseWordAboutTheHolderCanCostAReceipt` |
| SEC-12 | A majority that has heard of no rival must serve. | `TestASideThatRunsOnAfterAnOverrideGivesReceiptsThatOnlySalvageLists` |
| SEC-5 | A party that has had no word holds the same bytes as before the removal. | `TestANodeThatHasHadNoWordOfARemovalAnswersTheRemovedNode` |
| L-5 | An upload may exist only on the lost majority. | `TestAnUploadThatNoNodeHasIsDeclaredLostAndItsShardGoesOn` |
| L-4 | Every copy is gone. | `TestDamageToARowOnEveryStoreThatHasItLeavesAGap` |
| L-7 | The survivor cannot know whether its last entries were committed. | `TestAnOverrideGivesAReceiptFromTheLastMomentAHigherVersion` |
| L-3 | Live uploads must be kept, and stale ones refused. | `TestDisksFullOfLiveUploadsMakeRoomByThemselves` |
| L-10 | Labels cannot be recomputed from erased or lost content. | `TestAnErasureOrARestoreEndsTheTimeInWhichAVersionCanBeRecomputed` |
| L-11 | A disk can fail just after any look. | `TestStatusIsRightBesideAHungDisk`, for a disk that hangs; `TestStatusDoesNotKnowOfDamageThatNothingHasRead` |
| L-51 | A node can go back just after its last answer. | `TestANodeThatGoesBackJustBeforeTheFinalizingStopsAndLosesNothing` |
| STORE-9 | A node with no room cannot store the log that says what to free. | `TestANodeThatCannotCatchUpFreesAnErasedPayloadAndKeepsOneThatIsUsedAgain`; `TestAFollowerThatCannotWriteItsLogAppliesOnlyTheFirst32MiBThatItHasMissed` |
| KNOWN-C1 | Some check is the last, and the answer is copied after it. | `TestABitThatFlipsAfterTheLastTestIsServed` |
| L-17, L-46 | The same bytes are a sound image of another depth. | `test_a_dark_image_of_14_bits_has_the_bytes_of_one_of_12_and_is_read_as_that`, `test_15_bits_beside_16_have_the_bytes_of_a_dark_image_and_are_read_as_one` |
| FILE-80 | A large finding and wrong units are the same numbers. | `test_a_finding_that_is_a_very_large_signal_is_named_and_left_out` |
| AGENT-1 | A function's change shows only on the items that are run. | `test_a_slow_functions_new_weights_are_noticed_at_once` |
| L-24 | Exact labels of one upload are that upload. | `TestTwoVersionsGiveASitesUploadAway` |
| L-25 | A useful weight depends on the labels. | `TestASiteCanReadAValidationLabelFromEachScore` |
| API-5, ADM-12, REC-5 | Exact lists and labels show whose uploads changed, and by how much. | `TestSupportShowsWhichSitesAreHospitals`, `TestAMuteChangesTheLabelsOfJustItsClinicsShards`, `TestListsShowWhichSiteWasWithdrawn` |
| L-26 | An isolated node cannot learn that a token has ended, and must still explain an outage. | `TestANodeWithNoMajorityTellsATokenOnlyWhyItWaits` |
| KNOWN-S4 | Before the handshake, a site and a flood from its address look alike. | `TestASiteWaitsBehindTheEarlierHandshakesOfItsOwnAddress` |
| A backup and a token can move a restored generation | A backup holds the key of the proofs. | `TestAProofGoesNoFurtherThanTheLostTimeAllows` |
| Exports that an erasure ends; backups and bodies that slow, hung or full disks refuse; a state that cannot be opened | Each is a refusal with a reason, or a fetch from the peers. | `TestABackupThatIsInAHungReadIsToldToAskAgain`, `TestANodeThatCannotSaveItsStateRefusesABackup`, `TestWithNoDiskBodiesStillLeaveMemoryForReads`, `TestADamagedStateIsReplacedOnlyByOneThatFollowsFromTheNodesOwnLog`, `TestACopyWhosePinsComeAfterAWithdrawalFailsAndCanBeTakenAgain` |

## Waits that stay open

Release 0.4 has fixed L-31 and STALL-33, and moved many of the others' tests into [virtual time](virtual-time.md). The known issues name each test.

| id | the last attempt, or the fix that left it |
| --- | --- |
| L-32 | Each node keeps the payloads of its shards in memory, which helps only while they fit. |
| KNOWN-A10 | Nodes tell sites their windows. That leaves one run in fifty, the clients that do not ask, and thousands of sites. |
| LOAD-2 | A site dropped the handshakes that it no longer needed. That was left out. |
| STALL-18 | Saving the state every second gained nothing, since the start itself takes over 3 s. |
| STALL-9, STALL-11 | Cheaper handshakes helped a little, but did not pay for weaker encryption. |
| OUT-5 | Refusing after 2 s showed no sure gain. |
| STALL-10 | A late link dropped the payloads that no receipt waited for. No run of either build showed the wait. |
| STALL-7 | A follower that is behind refused after 1 s, which gained nothing. |
| STALL-3 | Three attempts, of which the last gained nothing. |
| KNOWN-A9 | An earlier standby connection broke the limit just as often. |
| OUT-4 | A slow leader stepped down with no handover. No run broke the limit either way. |
| L-33, L-55 | Each step ended only a million receipts. |
| L-52 | Opening the stream beside the score was no clear gain. |
| LIB-60 | One more sending brought the first bug back. |
| LEDGER-20 | Two fixes left only the node that can make no directory in memory. |
| STORE-6 | Each sample is now written once. No run has failed since, so there was nothing to trace. |
| LOAD-3 | Dropping the log's second sync would lose receipts, and another build still broke the limit. The waits that were seen once have not been traced. |
| L-54, L-60 | No fix has been tried, since neither has been reproduced. |
| L-30, OUT-11 | The likely causes are fixed, and neither has been seen since. |
