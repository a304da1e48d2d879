# REC-15. A flipped bit in a file of a large save made the node panic

State: fixed.

**How it showed.** An independent check had a disk return wrong bytes during a catch-up.

**Cause.** Only an error of the system made a save fall back on a batch, and Pebble's report of corruption is none.

**Fix.** Any refusal to adopt the files does. A save that is too large for a batch is tried again.

**Test.** `TestASaveWhoseFilesReadBackWrongIsMadeFromMemory`.
