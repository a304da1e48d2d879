# LIAR-2. Having a later model scored removed a site's warning

State: partly fixed, and the rest is a limit.

**How it showed.** A named hospital uploaded one shard from its next model. Its warning went, with 46 of 47 faulty uploads live. A hospital that knew the reference labels so took the AUROC from 0.738 to 0.621 without being named.

**Cause.** Only a site's newest validation predictions were kept, so its older uploads were held to a far higher threshold, and no single class of them was tested.

**Fix.** That of [RULE-1](RULE-1-warning-goes-too-soon.md) keeps a warning that has been given. An independent check got round it: a named site sent the same faulty values as a second model, and had a third scored at once.
So a sample of the predictions of a site's 13 earlier models is now kept, and an upload is judged by the predictions that gave it its weights. The receipt's calibration says which those are, so a late score that matches the fault hides nothing either. Thirteen outlast the eight scores that can still weigh an upload by more than a generation.

A site that then sent one sound shard went unnamed for a while in about one run of sixty, because the looks at random kept choosing that shard. A look at random now passes over the shard that the last look screened.

A second check showed that a sample of 4 kB is too small to reveal a finding that is planted on 1% of the items. Hospitals, and sites that have a warning, therefore keep 32 kB. Keeping that much for all would take 230 MB of replicated state at 634 sites.
Every sample instead has the lowest and the highest value of each class in the whole set. A wild value outside those bounds had no like among all of the predictions.
An independent check had that accuse a specialist whose next model had grown surer under an inherited score, or whose shards had plainer cases. So such values must also be more than the wild ones in the sample lead us to expect.
With real models, a clinic that planted findings behind a second score was [named in 24 runs of 24](../quality.md#a-lone-clinic-planted-findings-and-swaps), where it had been in none.

A planter can still hide by planting in its validation predictions too, as it always could. Behind a later score, one such value is enough. Bounds that leave out the highest value would stop that, but we tried them, and they named only 6 of the 24. Clinics after the first 1,000 sites keep samples only under a warning.

No change of the warnings alone is left to try, because the sample lacks the evidence. With 14 classes it has 292 items, so a sound model that is wild on 1% of items shows none there one time in nineteen, and then looks just like the planter.
Judging by the clinic's newest predictions, which are whole, would name every such sound clinic whose next model is tamer.

We then tried two changes with the real inspector and made-up models, on 48 seeds, with nothing to tune. Each figure is the number of runs in which the clinic was named behind a second score.

| variant | a planter with one high prediction | a planter with 20 | a plain sound clinic | sound clinics that are wild on 0.5%, 1% and 2% of items |
| --- | --- | --- | --- | --- |
| the warnings as they are | 0 | 0 | 0 | 0, 0 and 0 |
| wild values count even within the bounds | 48 | 0 | 0 | 2, 2 and 1 |
| every clinic keeps 32 kB | 48 | 0 | 0 | 0, 0 and 0 |

The first names sound clinics. The second mends this case and names none, but was not kept. It takes the 230 MB above on every node, and changes how a score is applied, so that nodes would have to refuse the released log.
For that price, the planter would only have to plant in 20 of its predictions in place of one. We know of no other fix to try.

**Cost.** The saved predictions have a new format. By arithmetic, the state grows by up to 38 MB at 634 sites, and a score rewrites up to 80 kB for a clinic and 390 kB for a hospital, in place of 28 kB. The log's entries do not grow.
The bounds take two bytes for each class of a sample. They change the state's hash, so the log has format 5, and nodes of earlier releases are turned away in the handshake.

**Test.** `test_a_warning_stays_while_the_faulty_uploads_do`, `TestAWarningStaysWhenTheSameFaultyValuesAreSentAgain`, `TestUploadsAreJudgedByThePredictionsThatGaveThemTheirWeights` and `TestAFaultIsNamedBehindASecondScore`.
`TestAClinicThatPlantsFindingsIsNamedBehindASecondScore` and `TestAClinicThatPlantsUnderAnInheritedScoreIsNamedBehindASecondScore` have the bounds, and `TestRareValuesThatASampleLeavesOutAreNotTakenForPlantedOnes`, `TestASpecialistThatHasGrownSurerIsNotNamedOnceItIsScoredAgain` and `TestASpecialistOnPlainerCasesIsNotNamedOnceItIsScoredAgain` the honest sites.
The case of `TestPlantingTheHighestHonestValueIsNamedBehindASecondScore` with a second score is expected to fail.
The sample of `TestASampleThatIsCutShortIsRefused` was given bounds. It is still cut at every length.
