# OPS-10. A spool of release 0.2 could not be used

State: fixed.

**Found by** an independent check of the upgrade.

**How it showed.** Every new model failed with "no column class_names". No release had the fault.

**Cause.** A column was added to the schema, but columns were added only to spools of format 1.

**Fix.** Every opening adds the columns that the spool lacks.

**Test.** `test_a_spool_of_release_0_2_opens_whole`.
