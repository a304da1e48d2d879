# LIB-11. On 256 kbit/s a reader never got the labels of large shards

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** One shard took the link 6.3 s. `dataset()` gave nothing, with "no node answered".

**Cause.** `ask` timed a request from its start. It asked each further node while the first answer was arriving, so three copies shared the link, and its limit then ended them all.

**Fix.** Both times count from the last piece of any slow answer from that node, since answers queue behind each other on the link. A slow copy that has lost the race is closed. So `timeout_s` now bounds the silence of a read, and not its length.

**Test.** `test_labels_cross_a_slow_link_once`.
