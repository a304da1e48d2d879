# STORE-5. A withdrawn hospital's predictions can be written into the saved sums again

State: fixed.

**How it showed.** After a hospital had been withdrawn and the saved sums deleted, the new file held a whole class of its values, in 5 of 8 runs. No label was affected.

**Cause.** The memory of a voice was used again without being cleared, and an upload does not overwrite a class from which it abstains.

**Fix.** The memory is cleared. Sums are also no longer saved on the disk at all: see [KNOWN-C1](KNOWN-C1-kept-labels-change.md).

**Test.** `TestSavedSumsHoldNoValuesOfAnUploadThatIsNotInThem`, which now looks at the sums in memory.

**An independent attack** read the fix, and found nothing.
