# LIB-40. The later of two spools' models was refused

State: fixed at level 2.

**Found by** an independent check of the fixes for sites.

**How it showed.** Two spools of one site each made a model during an outage. If the earlier was sent first, the later got `superseded`, though both clocks were right.

**Cause.** The fix of KNOWN-B11 compared the making of one model with the numbering of the other.

**Fix.** The cluster keeps the latest time at which the other can have been made.

**Test.** `test_the_later_of_two_spools_waiting_models_stands_whichever_is_sent_first`.
