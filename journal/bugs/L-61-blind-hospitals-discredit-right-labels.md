# L-61. Blind hospitals have right audit labels declared wrong, and one liar then ruins the class

State: partly fixed.

**Found by** [the audit's table](../blind-audit.md#every-lie), played again with every lie. No release has had it.

**How it showed.** Eight hospitals were blind in the rarest class, which had 2 validation cases, and twelve clinics of one region knew it. Its audit labels were right, but were said to fit nobody, and the exchange went back to rule 1.
The class's AUROC was 0.615, and 0.399 under one hospital's crude lie. Release 0.2 has 0.699 in both cases. It showed in three runs of three on one split of the rows, and on none of five other splits.

**Cause.** The losses of blind models do not count against the labels, but with so few cases no score shows that a model is blind. No clinic has enough audit cases to bear the labels out alone. And the audit muted nobody in a class whose labels fit nobody.

**Fix.** It now mutes a scored site there that loses more than wrong labels can cost, if its values are also spread more widely than its own validation predictions. A lying clinic's worst lie then gives 0.608 in place of 0.481.

**What stays open.** The verdict is still wrong, and a hospital's tuned lie still gives 0.467. `exchange quality` says that the class is not protected.
We tried muting for unlike values alone. That caught one more lie and left the worst at 0.467, so it was not worth muting honest sites whose items have drifted.
Not counting any loss in such a class was not tried. It would let a wrong column mute the sound sites again ([L-13](L-13-audit-labels-of-other-items.md)).

**Test.** `TestAVerdictAgainstTheLabelsSheltersNoCrudeLiar`, and the expected failure `TestBlindHospitalsDoNotDiscreditRightLabelsOfAClassWithFewValidationCases`.
