# What was taken from the work after 33f31e5

The work that followed 33f31e5 was mostly on speed, and failed CI by [TEST-1](README.md). Its separate commits were not kept. Commit e85cd11 has all of it, with its journal, and the next commit undoes it.

**Brought back,** each with a test:

- The Python client remembers a silent node, and on a long path resends in place of a lookup (KNOWN-A9).
- A fetch is given up once its peer is silent (OUT-6).
- The leader drops repeated proposals (STALL-7).

It had its own fixes for STALL-3, STALL-4 and STALL-5. Those bugs were fixed in other ways, which had been measured without deferred copies.

**Left out:** larger batches, hashing several payloads at once, huge pages, requests between nodes over HTTP, blending long lists before anybody asks, fewer hedged reads, a standby connection in the Go client,
the placing of voters in large zones, longer deferring, smaller saved sums, and the changes to the load generator and the black-box check.

**The failures that it recorded:**

| what it saw | where it stands |
| --- | --- |
| Seeds 940041, 330108601 and 220106007 missed a time limit at times. | STALL-10, STALL-7 and STALL-3. |
| Seed 7400110 failed four runs in ten, with gaps of up to 9 s, while starved nodes deferred copies. Seed 8100003 failed once in twenty. | SEEDS_A |
| Seed 1007500046 sometimes gave too few receipts on full disks, also at 33f31e5. | SEEDS_B |
| A site on a satellite link waited 3.4 to 3.6 s through two faults in a row. | KNOWN-A9. |
| With a node killed under overload, sites waited up to 6 s, and 20,000 sites up to 56 s. | KNOWN-A10. |
| Crowded shards stopped receipts, and a port full of open streams turned sites away. | LOAD-2. |
| After a power cut of all nodes on disks held to 20 MiB/s, receipts stopped for 24 s. About 9 s of that went to deferred copies, and the rest to opening the stores. | Deferring is gone. The time to open has no limit in the promises, and was not measured again. |
| A full link of 2 Gbit/s was taken for a narrow one, and 15 s of absence at 110,000 uploads a second took two snapshots. | Both need fifteen machines, and are part of KNOWN-A10. |
| One `make test` failed four tests while its machine stood still for over 2 s. | Probably TEST-2. |
