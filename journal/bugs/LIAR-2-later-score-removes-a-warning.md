# LIAR-2. Having a later model scored removed a site's warning

State: partly fixed.

**How it showed.** A named hospital uploaded one shard from its next model. Its warning went, with 46 of 47 faulty uploads live. A hospital that knew the reference labels so took the AUROC from 0.738 to 0.621 without being named.

**Cause.** Only a site's newest validation predictions were kept, so its older uploads were held to a far higher threshold, and no single class of them was tested.

**Fix.** That of [RULE-1](RULE-1-warning-goes-too-soon.md) keeps a warning that has been given. An independent check got round it: a named site sent the same faulty values as a second model, and had a third scored at once.
So a sample of the predictions of a site's 13 earlier models is now kept, and an upload is judged by the predictions that gave it its weights. The receipt's calibration says which those are, so a late score that matches the fault hides nothing either. Thirteen outlast the eight scores that can still weigh an upload by more than a generation.

A second check showed that a sample of 4 kB is too small to reveal a finding that is planted on 1% of the items. Hospitals, and sites that have a warning, therefore keep 32 kB. A clinic with no warning can still plant findings behind a second score. Keeping 32 kB for all would take 230 MB of replicated state at 634 sites. Clinics after the first 1,000 sites keep samples only under a warning.

**Cost.** The saved predictions have a new format. By arithmetic, the state grows by up to 38 MB at 634 sites, and a score rewrites up to 80 kB for a clinic and 390 kB for a hospital, in place of 28 kB. The log's entries do not grow.

**Test.** `test_a_warning_stays_while_the_faulty_uploads_do`, `TestAWarningStaysWhenTheSameFaultyValuesAreSentAgain`, `TestUploadsAreJudgedByThePredictionsThatGaveThemTheirWeights` and `TestAFaultIsNamedBehindASecondScore`.
`TestAClinicThatPlantsFindingsIsNamedBehindASecondScore` is expected to fail.
