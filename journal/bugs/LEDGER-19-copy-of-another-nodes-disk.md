# LEDGER-19. A node with a copy of another's disk took that node's part

State: fixed.

**How it showed.** Found by an independent tester of the ledger. After an override, the only voter's data directory was copied to a new machine, which started first. That node elected itself under the voter's name.
The real voter then stopped for good as diverged, and the cluster stayed down while `status` said that it would resume by itself.

**Cause.** A node took its replica id from the disk. It noticed a wrong one only if the membership gave it a higher one.

**Fix.** A node that starts looks up whose id its disk has. If it is another node's, it gives the id up and treats the disk as an old one, which only a leader can readmit.

**Cost.** A start decodes the memberships in the log once more.

**Test.** `TestANodeWithACopyOfAnothersDiskDoesNotTakeThatNodesPart`.

**An independent attack** found that the fix wrote its verdict on the disk at once. One start with two nodes' disks swapped so spoilt both, and only an override ended the outage.
The log is now left alone until a leader has something to write into it, so the disks serve again once they are back (`TestDisksThatWereSwappedForOneStartServeOnceTheyAreBack`).

**Tried on the real system.** An independent tester found that the first fix marked two swapped disks as lost for good. With the second, another tester swapped or rotated disks under load in 27 rounds, and the cluster was healthy once they were back, with every receipt that was checked.
