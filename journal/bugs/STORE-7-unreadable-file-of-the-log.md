# STORE-7. A node exits if nothing of one file of its log can be read

State: fixed.

**How it showed.** An independent check made every read of one file of the log fail, while the other two nodes served. After 30 s the node said that it would start without what it could not read, and then exited.
After a power cut of all nodes, the others would have waited for an operator.

**Cause.** The fix of [KNOWN-A21](KNOWN-A21-bad-sector-and-power-cut.md) read around at most eight bad pages of a file, and gave up at the ninth.

**Fix.** A node that the others can spare now takes the rest of such a file for unreadable, without trying it. If anything in it may be needed, the log is set aside and the node rejoins as a lost disk, as it does for one bad sector.

**Test.** `TestARescueGoesOnWithoutAFileOfWhichNothingCanBeRead`.
