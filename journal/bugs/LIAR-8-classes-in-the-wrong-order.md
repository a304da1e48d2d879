# LIAR-8. A model whose classes are in the wrong order is often never named

State: partly fixed, and the rest is a limit.

**How it showed.** When the mistake was in the validation predictions as well as the uploads, two swapped classes, one flipped class or even all 14 classes off by one gave no warning. The harm is about what the site's absence would cost.

**Cause.** Findings go together in real X-rays, so the model's mean AUROC stays over the 0.55 of `no_skill`, and nothing judged it class by class.

**Fix.** Each class of an upload is now correlated with each of its peers' classes. The site gets `far_from_others` for a class if two of its classes each fit another place better than their own, and better than that place's own class does, or if one runs against the peers'. More than half of the peers must bear that out, and only those with a quality weight in the class count: without that, five inverted hospitals had the three sound ones named. Where all uploads are from scored models, the validation predictions must show it too, or two liars that pass validation could have a third site named. That test at first asked more of a small validation set, and an independent check showed that it hid a swap with 100 items or fewer. It now has the uploads' threshold. It needs no labels, so it works without a validation set, and the site is told. In a class that only clinics know, they take the place of the peers; an independent check found that missing at first.
Warning of a class that is far behind the hospitals' would have named every honest clinic that does not see a disease.

Real classes are so alike that this found only 11 swaps of 24. So the difference between each two classes of a hospital is also correlated with that between the same two at the other hospitals, which leaves out what the two have in common. A swap reverses it, and 22 of the 24 are now named.
An independent check had two clinics get a lone hospital named in this way, so clinics are no witnesses here. It also noted that the margin is thin: the threshold is 0.55 on large shards, and the first models of sound hospitals have reached 0.46 on small ones.

A clinic's swap of classes that are much alike is still missed, and so is a misplaced class of a model that correlates with its peers by under about 0.6 even when it is in order. Five attempts failed:

- A lower threshold named two sound clinics for a while in seven runs of the learning study.
- A lower threshold only for classes that have taken each other's places passed the test below. But with weak real models it named only 4 swaps of 48.
- The test of differences, applied to clinics at a threshold low enough for weak models, named a sound clinic in three short runs of six. The first model of a sound clinic has guessed at its rare classes, and can have two of them the wrong way round by accident.
  Such models reached 0.82 in Fisher's z, where the usual swap in a weak real model gives 0.42, so no threshold lies between the two.
- Sparing only first models, or only classes of which the clinic declares few cases, leaves no room for a threshold either. In a replay of the study's learners, second models reached 0.39, and classes with six cases or more 0.53.
- The test of differences, applied to clinics whose usual class correlates with the hospitals' by 0.64 or more, [named 21 real swaps of 24 in place of 11](../quality.md#swaps-in-clinics).
  But an independent tester showed that it names more sound clinics whose models are good in the common classes and guess at the rare ones, so it was taken back.

A sixth attempt (fcec0c5) required that both classes fit well once they are swapped back, and have nothing of the other classes in them. It [named 243 of 400 swaps in real models where 151 were](../quality.md#swaps-in-clinics-the-second-attempt), and no more sound clinics in our own networks.
But an independent tester trained sparse models on findings that come in alike pairs. On the real system it then named 79 of 700 sound clinics, where 49 were named without it, so it was taken back too. We know of no fix left to try.

**Cost.** A look at a site does more arithmetic, on the leader only. Beside a crude hospital that knows the validation labels, [up to five sound sites](../learning-study.md#under-trimming-and-offsets) had this warning for their first models in the learning study. We have not shown why. They may have learnt from the liar while it was alone on a shard, since others got `no_skill` at the same time.

**Test.** `test_a_model_whose_classes_are_swapped_everywhere_is_named`, and those of internal/node/quality/misfit_test.go.
`TestAHospitalThatSwapsTwoClassesWhichAreMuchAlikeIsNamed` and `TestClinicsWithAlikeClassesSwappedDoNotGetAHospitalNamed` have the differences. `TestAMisplacedClassIsNamedAmongWeakPeers` is expected to fail.
