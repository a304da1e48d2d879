# OUT-8. A rebooted node becomes sound seconds late beside a peer with a narrow link

State: fixed.

**How it showed.** In the fifth check, one node of five had 1 Mbit/s, and another took 5.9 s to become sound after a reboot. The others served meanwhile.

**Cause.** By reading, that of [OUT-6](OUT-6-fetch-waits-for-a-half-deaf-peer.md). A node that replays its log asks every peer for payloads that all have dropped. It waited for the narrow peer to deny each of them, although it had dropped them itself a moment later, and fetched nothing else until then.

**Fix.** A batch of the repair ends as soon as none of its payloads is missing.

**Test.** `TestARepairDoesNotWaitForANarrowPeerToDenyWhatIsNoLongerMissing`. `TestANodeReturnsInTimeBesideANarrowLink` passed 16 runs of 16, but also passed without the fix, so it shows nothing of this bug. It must now pass. The scene `claims-narrow` of the black-box check was not run again, so it has not been shown that this was its only cause.

**Independent check.** It found nothing, and saw the test fail with the fix taken out.
