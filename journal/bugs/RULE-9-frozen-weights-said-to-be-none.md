# RULE-9. After a new validation set, the dashboard said that every site's uploads count for little or nothing

State: open.

**How it showed.** All hospitals were listed as "Not scored" with that sentence, although each had kept its weights.

**Cause.** The page took a site with no AUROC for one with no weight.

**Test.** `test_sites_that_keep_their_weights_are_not_said_to_count_for_nothing`.
