# L-39. A node is healthy before it has the archive

State: fixed.

**Found by** a reading of the journal.

**How it showed.** A wiped node was sound while it still lacked the replaced receipts. Wiping each disk as soon as the last node was sound could lose them.

**Cause.** The archive is [fetched after the snapshot](../archive-after-the-snapshot.md), which can take hours.

**Fix.** Such a node is `catching_up`, and says that no other disk may be wiped. It is sound once it has the archive, or all that the other members have of it.
It still serves and holds payloads meanwhile, since to wait would leave new uploads on fewer disks for hours. The field `lacks_only_archive` says so.

**Cost.** During an upgrade, the `status` of a node of release 0.2 does not count on such a node at all. Nothing can stop a wipe by someone who does not look.

**Test.** `TestAWipedNodeIsNotHealthyBeforeItHasTheArchive`, and a case of `TestWhatStatusSaysTheClusterCanSurvive`.
