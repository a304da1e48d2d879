# ADM-208. A validation set could not be given again after an append

State: fixed.

**Found by** an independent check.

**How it showed.** In a single-label exchange the present set was refused as having other labels, so it could not get groups. In any exchange, so was a set that had once been replaced.

**Cause.** An append pads the set with blanks. A single-label table is read with 0 in their place, and the digests of replaced sets are from before the padding.

**Fix.** The node that takes the present set of a single-label exchange puts the blanks back. From level 4 a name also fits labels that differ only by blank appended classes.

**Cost.** A replaced set of a single-label exchange still needs a new name if it is to return from a table after an append, since it then has labels for the new class.

**Test.** `TestASingleLabelSetCanBeGivenAgainAfterAnAppend` and `TestASetKeepsItsNameWhenClassesAreAppended`.
