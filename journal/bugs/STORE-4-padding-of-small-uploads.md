# STORE-4. Small uploads take a page each, which a full disk never gives back

State: fixed.

**How it showed.** 1,000 uploads of 100 items and 3 classes, which arrived one at a time, were charged 467 kB and took 4,096 kB. On a disk below its reserve, compaction freed none of it.

**Cause.** Each commit is padded to 4,096 bytes, but the rules for compaction compared only the sizes of records.

**Fix.** A disk that is short of room also compacts a file that is more than half padding, and seals an open one for that purpose. On a disk with room the padding stays,
so there such uploads still take more than they are charged, and the reference says so. That space is taken back before any upload is refused for want of it.

**Cost.** Such uploads are copied once more when space is tight.

**Test.** `TestAFullDiskGivesBackThePaddingAfterSmallUploads`.

**An independent attack** read the fix, and found nothing.
