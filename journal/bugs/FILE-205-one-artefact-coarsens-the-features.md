# FILE-205. One artefact coarsened the features of a whole validation set

State: fixed.

**Found by** an independent check.

**How it showed.** Every well patient was flagged, because one record of 400 had an electrode's pop.

**Cause.** A feature's 256 levels ran from its lowest value to its highest.

**Fix.** Values far outside the usual range are stored exactly. A site also works out how far the rounding can move its own head's logits, and takes no thresholds if that is over 0.25. That covers features which release 0.4 packed.

**Test.** `test_one_artefact_leaves_the_other_items_their_features`, and `test_features_that_release_0_4_coarsened_give_no_flags_until_they_are_packed_again`.

**Cost.** An index with such values has format 2. An agent of 0.4 refuses it, and keeps its earlier features or fetches the items. The first `pack --features` after the upgrade computes every part again.
