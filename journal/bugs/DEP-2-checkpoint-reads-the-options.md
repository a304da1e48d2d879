# DEP-2. One flipped bit in Pebble's note of its options kept out every snapshot

State: fixed.

**How it showed.** A reading of our assumptions about libraries found that `Checkpoint` parses the `OPTIONS` file, which has no checksum and is not scrubbed. A node that had fallen behind then refused each snapshot that leaves out the archive, until it was restarted.

**Fix.** If the files cannot be shared, the store copies the archive's rows, as it does from a damaged state. It does not if the cause is a lack of space, memory or descriptors.

**Test.** `TestABadNoteOfPebblesOptionsKeepsOutNoSnapshot`.
