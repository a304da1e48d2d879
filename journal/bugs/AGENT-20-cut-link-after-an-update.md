# AGENT-20. After an update, a cut of the link lets weak labels replace what hospitals taught

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** The link failed in the first round after an update from release 0.1. A class fell from an AUROC of 0.98 to 0.86.

**Cause.** Labels whose support could not be fetched were taken for those of a cluster that gives none.

**Fix.** Only a cluster's own `not_found` shows that. Otherwise the class is held.

**Test.** `test_a_model_whose_teachers_were_not_noted_is_held_with_or_without_counts`.
