# REST-39. A restore brought back audit labels that had been removed

State: fixed at level 2.

**Found by.** A reading of the list of revocations, and an independent check of restores (as OPS-54).

**How it showed.** An operator removed wrong labels with `exchange audit clear`. After a restore with a later list, the audit judged the sites by them again.

**Cause.** The list has no labels, since they are secret, and so it said nothing of them.

**Fix.** The list names the line of the audit log that last removed them. A restore or override from before that line removes them again.

**Limit.** Labels that were loaded since must be loaded again. A node that cannot read its audit log now refuses a list, and the command asks another.

**Test.** `TestAuditLabelsThatWereRemovedStayRemoved` and `TestAListNamesTheRemovalOfAuditLabels`.
