# L-38. After reads had failed on every node for a while, every state stayed bad

State: fixed.

**How it showed.** Torture seed 192863015 met it first. An independent check then failed all reads for 40 s. The nodes went on waiting for each other's states after the disks were well.

**Cause.** A file that could not be read for 30 s condemned its state for good, and ended the scrub.

**Fix.** Unreadable is kept apart from damaged. The scrub goes on, and takes its verdict back once each such file has been read with right checksums. It also has the last word on a file that Pebble calls corrupt after a failed read.

The repair no longer sleeps between tries, since for up to five minutes it would not have told the peers.

**Test.** `TestAStateWhoseFilesReadAgainIsNoLongerBad`.
