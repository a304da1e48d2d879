# SITE-133. Numbers that a spreadsheet had rounded merged patients

State: fixed.

**Found by** following up a lead of an independent check.

**How it showed.** Forty numbers of twelve digits were all saved as `1.23457E+11`, and the table was read as that of one patient.

**Cause.** The patient decides only whether a case is held out. So the merged cases all fall on one side, and the site tests on far too many or too few.

**Fix.** A table is refused, with the cause, if over a tenth of its cases share one number that has lost digits. The digits cannot be recovered.

To refuse every such number would stop sites whose patients differ in their first six digits. A few merged patients do no harm, since no patient is on both sides.

**Test.** `test_patients_whom_a_spreadsheet_has_rounded_into_one_are_refused` and `test_numbers_that_still_tell_the_patients_apart_stop_no_site`.
