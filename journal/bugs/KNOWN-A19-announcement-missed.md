# KNOWN-A19. A node could miss the announcement of a reboot that had itself stopped it

State: fixed.

**How it showed.** It was found by reading, and never seen with SIGUSR2 alone. The outcome would be a reboot that counts as a power cut.

**Cause.** Two contexts listened for the signal independently. If the process was held up for a quarter of a second at the wrong moment, the stop could find the announcement not yet made.

**Fix.** The context that stops the node is derived from the announcement. The tests' `reboot` now sends only SIGUSR2, as the systemd unit does, where it used to send SIGTERM after it.

**Test.** `TestAStopFindsItsAnnouncementWhicheverListenerHearsFirst` hands the signal to one listener at a time, with no grace. It fails with two independent listeners, and also if the end of the grace does not look again.
`TestAStopThatTheAnnouncementHasCausedFindsItAnnounced` sends the real signal. That one also passes without the fix, because it cannot hold the process up at the right moment.
