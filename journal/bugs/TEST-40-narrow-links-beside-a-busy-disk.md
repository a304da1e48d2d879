# TEST-40. The tests of narrow links shared the disk with other lanes

State: fixed. Found in the measurements for [STALL-3](STALL-3-reads-on-a-narrow-link.md).

**How it showed.** `TestLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs` mostly took 12 to 14 s of its 20. It took 19.7 s once beside other work, and up to 18.1 s with 30 ms added to each sync.

**Cause.** Its lane had cores of its own, but ran beside four or five others that write to the same disk. Slow syncs make receipts late, and a node then gives reads less of its link. That is STALL-3, which stays open.

**Fix.** The lane runs first and alone, just after `make set-up-tests` has synced the disk.

**Cost.** `make test` takes up to two minutes longer.

**Test.** `TestNoLaneRunsBesideOneThatMustBeAlone`.
