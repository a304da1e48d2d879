# REC-24. One failed removal left erased uploads on the disk

State: fixed.

**How it showed.** An independent check made one unlink fail during an erasure. The file stayed until the next start.

**Cause.** The store forgot a file that it could not remove.

**Fix.** It tries again at each pass.

**Test.** `TestAnErasedFileThatCouldNotBeRemovedIsTriedAgain`.
