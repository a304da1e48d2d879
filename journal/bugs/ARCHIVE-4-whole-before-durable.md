# ARCHIVE-4. With a shared gap, a node counted as whole before its fetched rows were durable

State: fixed.

**How it showed.** In an independent reading, a store counted as whole with 91 rows, and had none after a power cut. Their giver could have been removed in between.

**Cause.** Only an archive that added up was flushed.

**Fix.** The store flushes before it notes that the gap is shared.

**Test.** `TestRowsAreDurableOnceTheArchiveCountsAsWithinReach`.
