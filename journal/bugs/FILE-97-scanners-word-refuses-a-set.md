# FILE-97. A scanner's word made `manifest pin` refuse a sound set

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** A class was called "normal", and some items had the protocol "Chest PA normal dose".

**Cause.** With no labels at hand, the check of FILE-43 took any class's name in a tag for a label.

**Fix.** Tags count only where the labels can show that a word divides a class.

**Cost.** The tags of a set whose labels are an array are not checked.

**Test.** `TestDICOMTagsMayNotCarryValidationLabels`, whose `checkDICOMs` also checks the set with no labels. That fails if the fix is taken out.
