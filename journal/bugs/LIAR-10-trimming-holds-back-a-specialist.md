# LIAR-10. Trimming holds back the one clinic that knows a class

State: open.

**How it showed.** An independent check of [LIAR-5](LIAR-5-two-regions-cannot-outvote.md)'s fix made up one region with no validation set, in which one clinic knew a class and the others had declared a single case of it. Nobody lied. The class had an AUROC of 0.782 beside two such clinics and 0.896 beside five, where it had 0.956 and 0.958 before. With a validation set the loss was 0.013.

**Cause.** Without a validation set every clinic counts as skilled, so any three are trimmed, and the specialist's high values are cut to those of the others.

**Fix.** We tried counting only clinics with more than one positive case towards the three, in a NumPy copy of the rule with real models. Twelve clinics of two regions each declared one case. A far better clinic beside them then gave 0.857 in place of 0.800, or 0.886 in place of 0.848 with a validation set. But a crude liar in its place gave 0.450 in place of 0.712, or 0.467 in place of 0.698, which is LIAR-5 again.
So the rule stays as it is, since a ruined class is worse. The specialist and the liar have the same receipts, and cannot be told apart: see [LIAR-1](LIAR-1-class-that-one-voice-knows.md).
A clinic that does not know a class should abstain from it.

**Test.** `TestWhatOneClinicKnowsReachesTheLabels` is expected to fail.
