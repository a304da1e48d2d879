# OPS-2. A replacement at the same address ended nothing

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. After a host's name had been moved to a new machine, `node replace` reported success and wrote a file, but the old machine's file stayed valid.
When that machine came back, two copies of one node ran. One more failure then stopped receipts for up to 6.6 s at a time, though `status` had said that the cluster could survive it.

**Cause.** A replacement counted as done if the member had the addresses that were asked for. If only the public address differed, it changed that and nothing else.

**Fix.** A replacement is done only once the certificate that it is to end has ended. At the same address it now does all that it does at another.

**Cost.** `node replace` that is run again after it has written its file now replaces the machine again, and ends that file. The copies of one run, and a run after one that wrote nothing, still change nothing.
A node whose public address alone is changed in this way needs its new file, and catches up before it votes again.

**Test.** The case `replaced at its address` of `TestARemovedNodeCanNeitherReadNorChangeTheCluster`.

**An independent attack** found that an old copy of the set-up directory still ended nothing, if the name had been replaced since. At the same addresses the command now first asks the cluster for the present number (`TestAReplacementFromAnOldCopyOfTheSetUpDirectoryEndsThePresentFile`).

**Tried on the real system.** An independent tester replaced leaders and followers in place, with and without zones. From an older copy of the set-up directory nothing was ended, which was then mended. A second tester saw that hold.
