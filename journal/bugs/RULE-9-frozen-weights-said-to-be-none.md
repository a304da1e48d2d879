# RULE-9. After a new validation set, the dashboard said that every site's uploads count for little or nothing

State: fixed.

**How it showed.** All hospitals were listed as "Not scored" with that sentence, although each had kept its weights.

**Cause.** The page took a site with no AUROC for one with no weight.

**Fix.** "Not scored" is only for a site whose uploads have no weight. One that has kept its weights is listed under "Score will lapse".

**Test.** `test_sites_that_keep_their_weights_are_not_said_to_count_for_nothing`.

**An independent check** replaced the set twice running, and the page still said that the scores would lapse.
