# LEAD-3. A forbidden fixed model deleted the queued uploads of one that learns

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** An offline site submitted a model that learns, and then a fixed one. The first got `superseded`, the second was set aside, and the site counted nowhere.

**Cause.** `_drop_replaced` compared only the generations.

**Fix.** It also leaves a queued upload if only the new one is fixed, or if the new one has more classes, which a restore may undo. Both are then sent.

**Test.** `test_a_forbidden_fixed_model_replaces_no_queued_upload_that_may_count`.
