# ADM-5. Revoking a site ended the warning about its score

State: fixed.

**Found by** an independent check of the operator's commands.

**How it showed.** A hospital with `too_good` was revoked. The warning went, while its uploads kept their weights of 128. A withdrawal and its undoing also ended the warning, and left the score.

**Cause.** Only active sites had a scorecard, and a site without one lost its warning.

**Fix.** A revoked site has a card while it has live uploads, so it also counts in the AUROC. From level 2 a withdrawal only hides the warning, which stands until the score lapses or is replaced.

**Test.** `TestAWarningAboutAScoreLastsWhileThatScoreCanWeighAnUpload`.
