# CORE-40. Under a small quota, a returning node fetched its copies slowly

State: fixed.

**Found by.** An independent check of the fix of [STALL-9](STALL-9-two-faults-in-a-row.md), which caused it.

**How it showed.** On overloaded nodes with 0.2 cores each, the cluster could not survive a lost disk for 30 s after a short kill, in place of 5 s.

**Cause.** Repairs were held to their share of what the process used, even on a node with no clients.

**Fix.** Repairs are exempt.

**Test.** `TestRepairsMayHaveTheIdleCoreOfAStarvedNode`.
