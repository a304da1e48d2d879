# LIB-25. A site that was enrolled before the pin never learnt of it

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** A restore undid the pin, the operator pinned other items, and the site's predictions counted for them.

**Cause.** Only the description tells of a first pin, and a site that opened no copy of the reference set never fetched it.

**Fix.** While it knows of no pin, the sender fetches the description once for each new model.

**Test.** `test_a_site_that_opens_no_copy_learns_the_pin_all_the_same`.
