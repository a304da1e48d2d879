# KNOWN-C12. A node that is outvoted while it runs goes on writing to its disk

State: fixed.

**How it showed.** The node made its ballast again after it had promised to leave the disk alone. No data was touched.

**Cause.** It stopped the watcher of its disk, but not the keeper of its ballast.

**Fix.** It stops both.

**Test.** `TestANodeThatIsOutvotedWhileItRunsWritesNothingMore`.
