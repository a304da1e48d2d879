# L-21. Three faults of lists from level 0

State: fixed.

**Found by.** A reading of the known issues.

**How it showed.** An erasure that found nothing left was not repeated. A right list was refused after a change of incarnation. Another cluster's was accepted with `--new-authority`.

**Cause.** Level 0 records neither such an erasure, nor its earlier incarnations, nor fingerprints.

**Fix.** None of this needs a rule. A node lists a withdrawn site of whose content nothing is left as erased, and finds the earlier incarnations in the audit log. With a new authority, the list must name a token of the backup's members.

**Cost and limits.** The first two need a list that a node of this release has written. With a new authority, a right list is refused if every token was replaced below level 2.

**Test.** `TestAListOfLevel0HasAnErasureThatFoundNothing`, `TestTheAuditLogHasTheAncestorsThatLevel0DoesNotNote` and `TestListsThatDoNotFitABackupOfLevel0`.
