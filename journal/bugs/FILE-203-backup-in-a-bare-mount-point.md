# FILE-203. The log backup went on in the bare mount point of its volume

State: fixed.

**How it showed.** An independent check unmounted the volume. The job began a chain on the machine's own disk and confirmed a revocation there, which the replay of the volume lacked.

**Cause.** The follower made its folder whenever that was missing. So did `backup DIR --keep`.

**Fix.** The folder has a random mark, with a copy beside the credentials file. The follower writes and confirms only while the path shows that mark and its own lock, and otherwise waits. `--keep` fails. [The decision](../evidence-for-confirming.md) has the other options.

**Test.** `TestAFollowerConfirmsNothingWhileItsVolumeIsAway`, `TestASeriesOfBackupsIsNotBegunAgainInABareMountPoint`

**Cost.** Whoever replaces the folder by an empty one must delete the copy of the mark, as the message says.
