# PAGE-102. Enrolling a site hid a dark region

State: fixed.

**How it showed.** After `site add`, a region of three silent clinics was "In touch, 1 of 4".

**Cause and fix.** The command tries the new token on the exchange's description, which counted as a call from the site, and no longer does. A region also counted sites that had not started as in touch, and now leaves them out.

**Test.** `test_the_operators_commands_bring_no_dark_region_to_life`.
