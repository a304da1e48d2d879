# OUT-9. A rebooted node stays unsound for seconds beside a starved one

State: open.

**How it showed.** In [the sixth check](../sixth-check.md), one node of three had 3 ms of every 100, and another rebooted cleanly. It had its marker back and knew the leader within half a second, but refused as `catching_up` for 11 s, until the leader itself rebooted.
It showed in two of six such reboots, the second time for 5.1 s. The others gave receipts meanwhile, with a gap of 0.7 s.

**Cause.** It has not been traced. The starved node said that it was no longer slow both times, so the repair may have waited for it, as in [OUT-8](OUT-8-late-return-beside-a-narrow-link.md).

**Fix.** None has been tried.

**Test.** `TestOpenStallOfANodeThatReturnsBesideAStarvedOne`, which is allowed to fail. It passed its first two runs, so it has yet to show the bug. The check's own command is `crosscheck local -compressible -rate 600 -seed 9314 -faults reboot-by-starved,reboot-by-starved`.
