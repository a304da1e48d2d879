# OUT-8. A rebooted node becomes sound seconds late beside a peer with a narrow link

State: fixed.

**How it showed.** In the fifth check, one node of five had 1 Mbit/s, and another took 5.9 s to become sound after a reboot. The others served meanwhile.

**Cause.** By reading, that of [OUT-6](OUT-6-fetch-waits-for-a-half-deaf-peer.md). A node that replays its log asks every peer for payloads that all have dropped. It waited for the narrow peer to deny each of them, although it had dropped them itself a moment later, and fetched nothing else until then.

**Fix.** A batch of the repair ends as soon as none of its payloads is missing.

**Test.** `TestARepairDoesNotWaitForANarrowPeerToDenyWhatIsNoLongerMissing`. `TestANodeReturnsInTimeBesideANarrowLink` passed 16 runs of 16, but also passed without the fix, so it shows nothing of this bug. It must now pass. The scene `claims-narrow` of the black-box check was not run again, so it has not been shown that this was its only cause.

**Independent check.** It found nothing, and saw the test fail with the fix taken out.

**Two more causes.** Later the same test failed 3 runs of 4 on crowded cores.

- Status described the node before it polled the others, which takes 0.9 s beside a narrow link. So a node that was sound after 0.4 s said so after 2 s, in 68302c18 as well. It now describes itself last (`TestANodeDescribesItselfAsItIsAfterWaitingForASlowPeer`).
- A node that has just started cannot know which peer is slow. In 4 of 15 traced runs it asked the narrow one first, and got nothing for a second. Until it counts, it now looks for a better peer every 0.25 s (`TestANodeThatCatchesUpDoesNotWaitOutItsPatienceAtANarrowPeer`).
  Mere silence still gets its second. The cost is that a node whose own link is slow asks its other peers for the first batch sooner.

With three clusters on six cores, status took 2.0 to 4.1 s in 9 runs before, and 1.2 to 2.6 s in 15 runs after, beside other tests.
