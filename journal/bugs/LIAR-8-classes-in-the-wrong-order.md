# LIAR-8. A model whose classes are in the wrong order is often never named

State: partly fixed.

**How it showed.** When the mistake was in the validation predictions as well as the uploads, two swapped classes, one flipped class or even all 14 classes off by one gave no warning. The harm is about what the site's absence would cost.

**Cause.** Findings go together in real X-rays, so the model's mean AUROC stays over the 0.55 of `no_skill`, and nothing judged it class by class.

**Fix.** Each class of an upload is now correlated with each of its peers' classes. The site gets `far_from_others` for a class if two of its classes each fit another place better than their own, and better than that place's own class does, or if one runs against the peers'. More than half of the peers must bear that out, and only those with a quality weight in the class count: without that, five inverted hospitals had the three sound ones named. Where all uploads are from scored models, the validation predictions must show it too, or two liars that pass validation could have a third site named. It needs no labels, so it works without a validation set, and the site is told. In a class that only clinics know, they take the place of the peers; an independent check found that missing at first.
Warning of a class that is far behind the hospitals' would have named every honest clinic that does not see a disease. Two classes that are very much alike can still be swapped unnoticed, because the difference is then within the chance of one shard. So can the classes of a model that correlates with its peers by under about 0.6 even when it is in order. A lower threshold found those, but named two sound clinics for a while in seven runs of the learning study.

**Cost.** A look at a site does more arithmetic, on the leader only.

**Test.** `test_a_model_whose_classes_are_swapped_everywhere_is_named`, and those of internal/quality/misfit_test.go.
`TestAMisplacedClassIsNamedAmongWeakPeers` is expected to fail.
