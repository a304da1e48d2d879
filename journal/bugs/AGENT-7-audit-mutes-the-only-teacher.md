# AGENT-7. The student keeps a liar's class after the audit has muted that liar

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** The student held pneumonia at an AUROC of 0.02, because the class had no labels.

**Cause.** The rule looked at mutes only if labels were left, and only at mutes that were still in force.

**Fix.** One pure function, `strength.judge`, first asks whether a class is discredited, and only then whether to hold it. At level 2 it also sees mutes that have lapsed, tells a hospital's from a clinic's, and ends a hold when half of many hospitals are muted.

**Cost.** Below level 2, a clinic's mute can end the hold on what one or two absent hospitals taught.

**Test.** `test_a_class_goes_if_most_of_its_teachers_may_have_been_struck_out`.
