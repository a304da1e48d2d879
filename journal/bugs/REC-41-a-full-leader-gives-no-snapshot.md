# REC-41. A leader that could not save its state kept the lead, and no new node caught up

State: fixed.

**Found by** an independent check of clients' records, with injected errors and on a really full ext4 disk.

**How it showed.** A wiped or added node had applied nothing after 45 s, though the third node was well. Receipts went on.

**Cause.** A machine saves itself before a snapshot, and that waited for room. A leader yields if its snapshots fail or crawl, but this one never began.

**Fix.** A snapshot that has not begun after 5 s counts as crawling. In the check's script the leader then handed over, and the added node was healthy after 25 s, on busy cores.
We did not make every leader yield whose log is refused: it commits through the others, and when all disks are full the lead would only go round.

**Cost.** If a very large save delays a snapshot by 5 s, the lead can move, once for each voter.

**Not changed.** If only `state/` has no room, `status` calls the node healthy until it stops applying the log. Its disk still has every receipt. On a disk that is full as a whole, `status` says so.

**Test.** `TestALeaderThatCannotBeginASnapshotLetsAnotherTry`.
