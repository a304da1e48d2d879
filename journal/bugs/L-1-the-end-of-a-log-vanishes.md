# L-1. After a true vouch, or with `trust_disk`, a log whose end had vanished lost receipts

State: fixed.

**How it showed.** An independent check cut the last records off a node's log while the other holder was down. The node went on, the receipts were lost, and their ids were issued again. It was then listed as an assumption that no fix could remove.

**Cause.** Only the anchor knew how far the log had come, and it is written once a second.

**Fix.** Each record's number is synced to `ledger/last-record` before the record is acknowledged. A log that ends before it is known to be damaged, and no word of an operator covers that, not even `--torn`.

The two syncs cannot run side by side, since a power cut between them would look like a loss. A disk that takes both files back together is still an old image, which the operator's word denies.

**Cost.** A second sync for each write to the log, on every node. With three local nodes on four shared cores, and 100 sites at a rate of 20 for 12 s, the median time until an upload was readable went from 23.7 and 24.5 ms to 25.2 and 24.5 ms.

The 99th percentile of receipts went from 31 and 48 ms to 50 and 50 ms. A disk with slower syncs will show more. Earlier releases ignore the file.

**Test.** `TestNoWordAboutRestoresCoversADamagedEndOfTheLog`, in the case of the very last records.
