# LEDGER-4. One large command stops a healthy cluster

State: partly fixed.

**How it showed.** `logitx site import` of 20,000 sites on links of 20 Mbit/s failed, and stopped nearly all commits for a minute and 34 terms. An import of 634 sites is far too small for this.

**Cause.** A follower shows no progress until a whole entry has arrived, so each leader in turn gave up the lead. The command was also proposed again every 1.5 s, and sent again every 0.2 s.

**Fix.** Those three timers now grow with the size of an entry above 512 kB, and a leader drops a repeat of a proposal that is in its log (STALL-7). The import succeeds. Receipts still wait behind the entry while it crosses the links, which took 5.2 to 5.5 s in three runs, against the promised 3 s. To end that, a large command would have to be staged in small entries and take effect at the last. That has not been tried.

**Cost.** While such an entry is on its way, a leader that is really slow keeps the lead for longer: about a second for each megabyte and member, which is 74 s for the largest command on three nodes. Nobody gets a receipt meanwhile if that leader loses large packets.

**Test.** `TestALargeImportOnModestLinksDoesNotStopTheCluster`. It is expected to fail for a gap of 3 to 8 s, and really fails for a longer one or a failed import.
