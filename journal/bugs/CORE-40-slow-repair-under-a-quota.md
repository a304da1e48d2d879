# CORE-40. Under a small quota, a returning node fetched its copies slowly

State: fixed.

**Found by.** An independent check of the fix of [STALL-9](STALL-9-two-faults-in-a-row.md), which caused it.

**How it showed.** On overloaded nodes with 0.2 cores each, the cluster could not survive a lost disk for 30 s after a short kill, in place of 5 s.

**Cause.** Repairs were held to their share of what the process used, even on a node with no clients.

**Fix.** Repairs are exempt.

**No gain was confirmed on real nodes.** A later independent check found that the 5 s came from its script, which stopped as soon as `status` said that the cluster could survive a loss.
That can show for about 2 s while a returning node still lacks 44,000 copies, since a copy is overdue only after 3 s. Full recovery took 25 to 37 s, both with this fix and on release 0.2. So the rule has changed, and the slowdown is in doubt.

By reasoning, that word of `status` was true. A receipt needs a majority of disks, so whatever the one node of three has missed is on both others. It is the later "cannot survive" that errs on the safe side.

**Test.** `TestRepairsMayHaveTheIdleCoreOfAStarvedNode`.
