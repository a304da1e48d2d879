# AGENT-328. Whole films with a black shutter were refused or got no flags

State: narrowed.

**Found by** an independent check.

**How it showed.** Some films with a slightly slanted shutter were refused, and those whose field lay high on the plate never got flags.

**Cause.** A lower edge that steps by one row looks like a copy that broke off, and a wide lower border looks like its missing end.

**Fix.** If a film has an upper border, and the lower is no wider but for a twentieth of the height, a step counts only at a multiple of 4,096 bytes. A field that lies high is still in doubt: it has the bytes of an unfinished copy, so only a new setting could end that.

**Test.** `test_a_shutter_whose_lower_edge_steps_by_a_row_is_no_unfinished_copy`. `test_a_whole_film_whose_field_lies_high_on_the_plate_is_not_in_doubt` is expected to fail.

**Cost.** A copy that stops at another byte, that near to the end of such a film, is no longer refused.
