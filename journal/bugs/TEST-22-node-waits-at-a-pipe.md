# TEST-22. A test of an early signal could hang

State: fixed.

**How it showed.** One whole run waited ten minutes for `TestANodeStopsForARebootThatIsAnnouncedWhileItReadsItsFile`.

**Cause.** The test gives the node its file through a pipe. A node that acts on the signal a moment later reads the file again, and nobody writes to the pipe. That is from reading, since the stack was not kept.

**Fix.** An ordinary file takes the name of the pipe once the node has opened that.

**Test.** The same one.
