# L-39. A node is healthy before it has the archive

State: open.

**Found by** a reading of the journal.

**How it showed.** A wiped node is sound while it still lacks the replaced receipts. Wiping each disk as soon as the last node is sound can lose them.

**Cause.** The archive is [fetched after the snapshot](../archive-after-the-snapshot.md), which can take hours.

**Fix.** None was tried. A node that waited would hold no payloads for that long. `status --wait` does wait for the archive.

**Test.** `TestAWipedNodeIsNotHealthyBeforeItHasTheArchive` is expected to fail. It shows the early verdict, with a stand-in for the archive, and not the loss.
