# ARCHIVE-3. A volume that arrived during a snapshot was dropped, but counted as held

State: fixed.

**How it showed.** In an independent reading, the node, and another that fetched from it, found that their archives did not add up, with no disk damaged.

**Cause.** The new database shared the files from before the snapshot was read, but took its held rows from the head after it.

**Fix.** It uses the head that goes with the files, and fetches the volume again.

**Test.** `TestAVolumeThatArrivesDuringASnapshotIsKeptOrStillLacked`.
