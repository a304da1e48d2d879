# ADM-322. A class with a handful of validation labels was called protected

State: fixed.

**Found by** an independent check.

**How it showed.** With 6 cases and 6 other labels, and a tenth of cases in the reference set, a liar reversed the class and was never muted.

**Cause.** The audit's guess came from those labels, and was easy to beat. They were too few for the test that compares the two shares of cases.

**Fix.** A fitted class with under 300 validation labels is not protected while the shares are over three times apart, whether or not chance could explain that. The report says so at any level, and the rule follows from level 4. The audit's own guess was not taken, since it mutes honest models that are calibrated to the validation set.

**Cost.** The liar is still not muted. The exchange keeps the rule for unaudited classes until the validation set has more typical labels.

**Test.** `TestAClassIsNotProtectedByAHandfulOfValidationLabelsThatAreRichInCases`.
