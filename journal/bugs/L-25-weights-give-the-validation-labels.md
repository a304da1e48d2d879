# L-25. A site can work out the validation labels from its scores

State: a limit.

**Found by** a reading of the page on security.

**How it showed.** A clinic gives one item at a time the lowest value, and sees whether its weight falls.

**Cause.** Each score [says something about the labels](../protecting-validation-labels.md), and only the rate of scores is limited.

**No fix is possible, only a bound.** A weight that is of any use depends on the labels, and a site can see its own effect on the published labels. So each score tells it something.
A limit on a site's scores from one set would bound that. But an honest site that trains in every generation asks a third as often as the attack does, so it would soon go unscored. Replace the set instead.

**Test.** `TestASiteCannotReadTheValidationLabelsFromItsWeights` is expected to fail.
