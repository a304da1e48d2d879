# FILE-110. `manifest pack` failed on a read-only reference folder

State: fixed.

**Found by** a reading of the fix.

**How it showed.** With a manifest of release 0.2 and ECGs of two rates, it ended with "permission denied". Release 0.2 packed the same folder.

**Cause.** The fix of L-46 wrote the list of records' forms there first.

**Fix.** The list goes straight into the archive. `--small` still keeps its copy in the reference folder, as it always has.

**Cost.** A site that gets such a folder as a copy, and not from the archives, lacks the list.

**Test.** `TestPackingWritesNothingIntoTheReferenceFolder`.
