# LIAR-10. Trimming holds back the one clinic that knows a class

State: open.

**How it showed.** An independent check of [LIAR-5](LIAR-5-two-regions-cannot-outvote.md)'s fix made up one region with no validation set, in which one clinic knew a class and the others had declared a single case of it. Nobody lied. The class had an AUROC of 0.782 beside two such clinics and 0.896 beside five, where it had 0.956 and 0.958 before. With a validation set the loss was 0.013.

**Cause.** Without a validation set every clinic counts as skilled, so any three are trimmed, and the specialist's high values are cut to those of the others.

**Fix.** None has been made. Counting only clinics with more than one positive case towards the three should mend this case. It changes the rule and both checkers again. Trimming stays meanwhile, since without it one clinic can take such a class to chance. A lone specialist and a lone liar cannot be told apart in general: see [LIAR-1](LIAR-1-class-that-one-voice-knows.md).
A clinic that does not know a class should abstain from it.

**Test.** `TestWhatOneClinicKnowsReachesTheLabels` is expected to fail.
