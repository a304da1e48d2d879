# L-25. A site can work out the validation labels from its scores

State: open.

**Found by** a reading of the page on security.

**How it showed.** A clinic gives one item at a time the lowest value, and sees whether its weight falls.

**Cause.** Each score [says something about the labels](../protecting-validation-labels.md), and only the rate of scores is limited.

**Fix.** None was tried. A limit on a site's scores from one set would bound the leak.

**Test.** `TestASiteCannotReadTheValidationLabelsFromItsWeights` is expected to fail.
