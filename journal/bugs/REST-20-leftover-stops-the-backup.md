# REST-20. A partial file that could not be deleted stopped every backup

State: fixed.

**Found by.** A reading of the fix that frees a killed run's room.

**How it showed.** `backup --keep` failed before it saved anything.

**Cause.** It took an error in deleting that file for one in reading the folder.

**Fix.** It names the file in a warning, and goes on.

**Test.** `TestALeftoverThatCannotBeDeletedStopsNoBackup`.
