# ARCHIVE-2. A bad bit in the slots, found at a start, cost the node its intact archive

State: fixed.

**How it showed.** In an independent reading, one node had a bad bit in its archive, another in its slots, and the third had yet to fetch. 52 of 262 rows were then in no store.

**Cause.** A start set the damaged database aside and began an empty one. A snapshot salvaged only the current database.

**Fix.** The start puts an empty file with a random name into both `state/` and the database. The next snapshot opens that database read-only in `damaged/`, and copies its intact rows. It counts none as held, since the head is unchecked, and copies nothing from before a restore or an override, or from after the snapshot. Copying at the start was rejected: the empty state may replay the log, and would have rows from its future. A database that Pebble cannot open, or whose head cannot be read, is still not salvaged; its files stay in `damaged/`.

**Test.** `TestABadBitInTheSlotsAtAStartDoesNotCostTheArchive`, `TestNothingThatWasSetAsideIsSalvagedOnceItIsGivenUp`, `TestNoRowIsSalvagedThatIsLaterThanTheSnapshot`.

**The first fix missed overrides at level 1.** It took `IncarnationRaisedBy` off each incarnation, but an override raises both. In an independent check a store salvaged 46 rows that the survivor never had. The incarnations must now be equal, so nothing is salvaged across a harmless rise either; those files stay in `damaged/` (`TestNoRowIsSalvagedThatAnOverrideHasUndone`).
