# LIB-16. On a throttled link, `dataset()` gave up after a few shards

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** A token bucket let 64 kB through at once. The dataset had 5 shards of 160.

**Cause.** Two quick answers led to requests of 16 shards, which met [LIB-11](LIB-11-large-shards-on-a-slow-link.md).

**Fix.** That one's fix. The reader also goes back to single shards if a larger request proves slow.

**Test.** `test_labels_cross_a_slow_link_once`.
