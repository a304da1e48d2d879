# TEST-40. The tests of narrow links shared the disk with other lanes

State: fixed. Found in the measurements for [STALL-3](STALL-3-reads-on-a-narrow-link.md).

**How it showed.** `TestLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs` mostly took 12 to 14 s of its 20. It took 19.7 s once beside other work, and up to 18.1 s with 30 ms added to each sync.

**Cause.** Its lane had cores of its own, but ran beside four or five others that write to the same disk. Slow syncs make receipts late, and a node then gives reads less of its link. That is STALL-3, which stays open.

**Measured.** These ran two at a time on five cores, while other work kept the machine's disk and its other cores busy.

| the nodes' data | runs | labels, s |
| --- | --- | --- |
| on the shared disk | 24 | 11.8 to 14.8 in 21 runs; **19.1, 19.5 and 20.6** |
| in memory | 12 | 11.2 to 16.3 |

The two slowest ran at the same moment. During the third, the kernel's pressure on I/O rose from about 13% to 39%, and the run in memory beside it took 13.4 s. A quiet disk was not to be had for these runs.

**Fix.** The lane runs first and alone, just after `make set-up-tests` has synced the disk.

**Cost.** `make test` takes up to two minutes longer.

**Test.** `TestNoLaneRunsBesideOneThatMustBeAlone`.
