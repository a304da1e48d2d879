# LOAD-3. Long waits that were seen once, and have not been reproduced

State: open.

**How it showed.** Each of these was one run at or before 33f31e5, on a machine that was short of processor time.

- Gaps of 3.5 to 5.2 s came after a wipe just after a burst of 90,000 uploads, at the end of a trap with a rollback, a freeze and a cut, and on ten nodes in five zones that were slow in turn.
- With every disk saturated, receipts stopped for 125 s (KNOWN-U1).
- A node went on catching up for 23 s after its narrow link had healed (KNOWN-U2).
- [The inventory](../inventory.md#waits-that-were-not-traced) has seven more (KNOWN-U3 to U8, and U11).

**Cause.** None has been traced.

**Fix.** None has been tried.

**Test.** There is none, since no run is known that shows them again.
