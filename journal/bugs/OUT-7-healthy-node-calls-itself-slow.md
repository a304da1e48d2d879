# OUT-7. While one node reboots beside a narrow link, the only healthy node calls itself slow

State: fixed.

**How it showed.** In the fifth check, one node of three had 1 Mbit/s and another rebooted. The third called itself slow, won the election and gave the lead up again. Receipts stopped for 3.2 s, in 1 of 2 such reboots. With zones, beside a zone that lost its large packets, they stopped for 3.5 s.

**Cause.** Both ends of a bad link see the same delay. A node compared its own with four times the usual one, which in that case is its own average or its peer's. But averages stop at 1 s, and the wait for a stuck probe does not. So after 4 s the node was slow.

**Fix.** A node is slow only if it is also four times worse than what a majority achieves without it. While the others make no majority, it cannot be.

**Test.** `TestANodeThatHearsOnlyOneBadPeerIsNotSlow`. `TestReceiptsGoOnThroughARebootBesideANarrowLink` passed 16 runs of 16, but also passed without the fix, so it shows nothing of this bug. It must now pass. The scene `reboot-by-narrow` of the black-box check was not run again.

**Independent check.** It found nothing, and saw the test fail with the fix taken out.
