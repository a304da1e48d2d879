# Checking release 0.2

**From inside.** Three independent readings, of storage, the ledger and the caches, found eleven faults that no random fault had shown.
Four are [ARCHIVE-1 to 4](bugs/README.md), and one only costs time, and was left: the sweep of a cold store reads nothing ahead once a shard's oldest upload is of generation 4 or later. They left out most of `replicate`, `inquiry` and the vector kernels.

| fault | fix |
| --- | --- |
| A list of revocations did not repeat a deletion on a backup of level 0, if the administrator's token had been rotated. | Such an exchange is the first of its name in the list. A list that cannot be matched is refused. |
| Changing the bound after a restore let a stale upload in. | `StaleBelow` never falls. |
| A longer period kept the generation from returning. | Claims are bounded by the shortest known period. |
| Classes that were appended in another order after a restore were swapped. | A model carries a mark of its classes. The node checks it, since a check in the client could be overtaken. The ledger need not, and lookups ignore it, so uploads still wait for an exchange that is merely shorter. |
| A dataset that was made from its versions dropped an appended class, or changed its digest. | It asks for the classes, and the digest leaves out trailing classes with no label. |
| A deleted exchange's kept labels passed for its successor's. | They belong to the exchange's identity. |

Checks of the fixes found two faults in new code, both mended: a salvage across an override, and reads that hung for 6 s once the budget for hedges was spent.
The fixes in the table were only read. That found [SITE-108](bugs/SITE-108-other-items-get-old-predictions.md), which is open.

The first three fixes changed the rules of level 1, which is frozen, so they were taken out again. Level 2 has its own.

**From outside,** with all of those fixes:

- The cross-check's judge saw 5.0 million operations and 42 faults, on three nodes, five and zones. No rule was broken. The longest gap was 1.7 s, and the slowest refusal 2.4 s. Its heaviest load reached only 4,800 receipts a second, on four cores.
- Twelve drills with Python sites and agents held, with an upgrade, mutes, a changed exchange and restores among their faults. Forged records and a planted loss were caught.
- A restore with revocations, deletions and users were not checked from outside.
- All 66 planted bugs were caught.
- Of 300 new seeds of torture, 60 with zones, 297 passed and none broke a rule of safety. Ten ran at once on 20 cores. Seed 10000870025 took 5.4 s to refuse behind a hung disk, 10000870039 had a gap of 4.6 s among starved nodes, and 10000870084 one of 3.9 s while a node joined. Their causes have not been traced.
