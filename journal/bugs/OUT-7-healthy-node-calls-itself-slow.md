# OUT-7. While one node reboots beside a narrow link, the only healthy node calls itself slow

State: open.

**How it showed.** In the fifth check, one node of three had 1 Mbit/s and another rebooted. The third called itself slow, won the election and gave the lead up again. Receipts stopped for 3.2 s, in 1 of 2 such reboots.

**Cause.** By the logs, its only peer was the narrow one, so its probes to a majority were late.

**Fix.** None has been tried.

**Test.** `TestOpenStallOfARebootBesideANarrowLink` stages it, and may fail. The scene is `reboot-by-narrow` in the black-box check.
