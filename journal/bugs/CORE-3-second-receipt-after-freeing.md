# CORE-3. An upload got a second receipt once its slot was freed

State: fixed at level 2.

**Found by** an independent check of the core.

**How it showed.** In a cluster of ten million slots, revision 3 of generation 1 replaced revision 1 of generation 4. Once that slot was freed, revision 1 got a second receipt, and so did the superseded revision 2.

**Cause.** `Judge` assumed that only a stale upload can repeat a freed one. That holds for a slot's last receipt alone.

**Fix.** Any revision up to the site's highest freed one is `too_old` on a shard that has freed a slot, unless the site's slot there reaches back to it. Freeing later, by the generation of acceptance, would have left the superseded revision open.

**Cost.** In such a cluster, a site that keeps one revision for longer than the horizon must take a higher one.

**Test.** `TestWhatAFreedSlotHasReplacedOrSupersededNeverCountsAgain`.
