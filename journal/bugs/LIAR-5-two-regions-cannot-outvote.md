# LIAR-5. Twelve sound clinics in two regions cannot outvote one clinic

State: partly fixed, and the rest is a limit.

**How it showed.** The hospitals abstained from edema, and only two regions saw it. One lying clinic took the class from an AUROC of 0.826 to 0.514. It was named, and the operator was warned of too few voices.

**Cause.** The clinics of a region are one voice, which is a plain mean of probabilities, and two voices give no vote.

**Fix.** Where under three voices but at least three clinics are skilled, each clinic's value is [clamped between the second lowest and the second highest](../../docs/reference/consensus.md#trim-the-clinics-if-few-voices-are-skilled) of the clinics that answer. Through a cluster, edema now has 0.826 with the liar and 0.825 without it.
In nine casts of real models, each with and without its liar, the cluster's AUROC in every class equalled that of a NumPy copy of the rule. Both checkers were changed from the page alone by somebody else, and found no difference in 15 runs of torture and three of the cross-check.

Making each clinic a voice would have let one region capture classes that are safe. Trimming stops one clinic, and not two that lie alike. In the NumPy copy one clinic still took a class to 0.53 where the other clinics were weak, and to 0.58 where eleven weak regions stood beside the one that knew it. The operator is still warned of too few voices.

An independent check found that the second clinic need not lie. The bounds are taken over all clinics that answer, so one that has no score and whose logits are far too high sets the upper bound for the liar. With made-up models the liar then took a class from 0.788 to 0.723 beside a clinic that was trained with `pos_weight`, and to 0.641 beside an untrained one. We tried taking the bounds from the skilled clinics alone, on 186 cases in the NumPy copy, and 12 were clearly worse. Three liars of one region that know the validation labels are then the only skilled clinics, and take a class that twelve regions know from 0.732 to 0.339.

A second attempt held only the skilled clinics to the skilled clinics' bounds, and the others to those of all. With real models and an unscored, shifted clinic, a crude liar then left 0.725 where it leaves 0.668, and the three liars gained nothing.
But it holds a lone specialist back still further, by up to 0.012, and was clearly worse for that in 2 of the 493 cases and in 8 of the 24 that were made for [LIAR-10](LIAR-10-trimming-holds-back-a-specialist.md). So the rule was left as it is.

Two more variants were tried in a small NumPy copy of the calibration and the trimming, with real models as the clinics of one region. One takes the bounds from the clinics that have a score, skilled or not.
The other leaves out only unscored clinics whose mean is two logits or more from the scored ones'. Each figure is the class's mean AUROC over 24 draws of the rows, the models and the class.

| the clinics | the rule as it is | bounds from the scored | bounds without the far-off unscored |
| --- | --- | --- | --- |
| twelve sound ones and a liar | 0.700 | 0.700 | 0.700 |
| the same, and an unscored one that is shifted | 0.578 | 0.702 | 0.702 |
| the same, and an untrained one in its place | 0.527 | 0.698 | 0.698 |
| a specialist, two weak ones and six sound unscored ones | 0.702 | 0.664 | 0.702 |
| a specialist, two blind ones and a good, shifted, unscored one | 0.685 | 0.666 | 0.666 |
| a specialist, two weak ones and two good, shifted, unscored ones | 0.699 | 0.671 | 0.671 |

Both mend this bug, and both make labels worse where nobody lies, because the wide bounds that let the liar through also let a specialist through. So neither was kept, and neither was run on the 493 cases.
The second is now the best candidate, should the rule be changed again, since it gains far more than it loses. It would need new formats, and both checkers would have to change with it. We know of no variant that makes nothing worse.
In the same copy, a crude liar beside one specialist and two or five blind clinics left 0.455 and 0.487 under the rule as it is, and under both variants.

No change of the warnings can mend the labels, and the operator is already warned of the class.

**Cost.** A clinic that is far better than the others is held back: 0.823 in place of 0.866 in the NumPy copy, which was the worst of 493 cases. [LIAR-10](LIAR-10-trimming-holds-back-a-specialist.md) is a worse one.
While any class of a shard is trimmed, no sums are kept for its clinics, so each new version reads all of their uploads again.
Old versions would get other labels, so the state has format 6, the log format 4 and exports format 3, and older ones are refused. Nodes of earlier releases are turned away in the handshake.

**Test.** `test_twelve_clinics_of_two_regions_outvote_one`, and those of internal/consensus/blend/trim_test.go. `TestADirectoryWithAnEarlierLogIsRefusedUntouched`, `TestAFileWhoseStateHasAnEarlierFormatIsNotUsable` and `TestOnlyAClustersNodesAreItsPeers` have the refusals.
`TestAnUnscoredClinicDoesNotWidenTheBoundsForALiar` is expected to fail.
Three old tests of kept sums used skilled clinics of one pool, which are now trimmed. `TestRunningFetchesOnlyWhatChanged` and `TestBecomingAListFetchesOnlyWhatChanged` now give those clinics no quality weight, and expect the same counts. `TestBecomingAnyListAgreesWithNaiveTwinOverManyGenerations` still compares the labels of its two such networks, and requires kept sums of unskilled copies of them.

**Since [the blind audit](../blind-audit.md).** With audit labels the liar is muted, also beside an unscored clinic: `test_an_audit_stops_a_clinic_beside_an_unscored_one`. What remains is the case with no audit, whose test is still expected to fail.
There an expert and a liar give the rule the same inputs, as [LIAR-1](LIAR-1-class-that-one-voice-knows.md) and [LIAR-10](LIAR-10-trimming-holds-back-a-specialist.md) show.
