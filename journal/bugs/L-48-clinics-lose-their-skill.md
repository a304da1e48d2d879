# L-48. A class of clinics is not held when most of them lose their skill

State: open.

**Found by** a reading of the journal and the known issues.

**How it showed.** The agent takes labels that one skilled clinic stands behind, in place of those of four.

**Cause.** The support counts clinics as the list has them, to hide which are skilled.

**Fix.** None was built. A count of skilled clinics would undo [that protection](../withheld-lists.md).

**Test.** `test_a_class_of_clinics_is_held_when_most_of_them_lose_their_skill`, which is expected to fail.
