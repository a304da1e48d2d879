# FILE-5. A 16-bit TIFF in which 0 is white is read as its negative

State: fixed.

**Found by** an independent check of files.

**How it showed.** A clinic's uploads had an AUROC of 0.00.

**Cause.** Pillow applies that tag only at 8 bits.

**Fix.** The agent applies it at 16. It also reads the largest page and not a thumbnail, and refuses stacks and signed bytes. Saved outputs are computed again.

**Test.** `test_a_tiff_is_read_as_its_tags_say`.
