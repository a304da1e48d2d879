# STALL-11. A majority with almost no processor time makes sites wait 3 to 8 s when one more thing fails

State: open.

**How it showed.** Torture holds such nodes to 0.15 or 0.3 cores. These are the longest gaps, in seconds, of four runs at once on 8 cores. The bug is older than the fixes, which may have added to it.

| build | seed 7400110 | seed 550100018 |
| --- | --- | --- |
| 33f31e5, with only deferred copies removed | 4.2, 3.1, 5.3, 3.7 | 6.8, 6.5, 6.8, 6.5 |
| with the fixes of stalls | 4.2, 4.9, 3.8, 6.0 | 6.8, 6.9, 6.2, 6.8 |
| with nearly all fixes (f5ddabe) | 5.4, 5.9, 7.1, 5.0, and later 4.4, 4.5, 4.3, 4.6 | 6.9, 6.8, 7.6, 6.8 |

**Cause.** It has not been traced.

**Fix.** None has been tried.

**Test.** `TestOpenStallOfAPowerCutAmongStarvedNodes`, which is expected to fail at times.
