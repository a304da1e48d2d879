# LEDGER-4. One large command stops a healthy cluster

State: fixed.

**How it showed.** `logitx site import` of 20,000 sites on links of 20 Mbit/s failed, and stopped nearly all commits for a minute and 34 terms. An import of 634 sites is far too small for this.

**Cause.** A follower shows no progress until a whole entry has arrived, so each leader in turn gave up the lead. The command was also proposed again every 1.5 s, and sent again every 0.2 s.

**Fix.** An administrator's action of over 32 kB is staged in pieces that change nothing, and a small act then names it by its digest and carries it out whole. A node has one piece on its way at a time, of 16 to 256 kB according to how long the last took, and rests between them.
Nodes that have copies of one request, and a repeat within a minute, share the pieces. In one run the import took 6.0 s, and the longest gap was 0.35 s.

A first fix made the three timers grow with the size of an entry above 512 kB. That let the import succeed, with gaps of over 5 s. It stays for the score of a model on a very large validation set, which is one entry of up to about a megabyte.

**Cost.** The ledger has a new kind of entry, an act has a new field, and the state has a new kind of row, which holds at most 64 MiB for a minute. A large command takes a round of commits for each piece.

**Test.** `TestALargeImportOnModestLinksDoesNotStopTheCluster` and `TestAStagedImportIsAllOrNothingThroughRestartsAndSnapshots`.
`TestEveryKindOfRowIsHashed` lists the pieces as not hashed: the hash covers their digest and length, and they are compared with that digest before they take effect.

**An independent attack** found nothing by reading, and saw the first test fail with staging switched off.
