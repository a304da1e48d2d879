# OUT-6. A rebooted node becomes sound seconds late beside a peer that loses large packets

State: fixed.

**How it showed.** Of five nodes, one lost its large packets and another rebooted. That one was readmitted after 0.13 s, but became sound only after 5.3 s, and refused requests meanwhile. It showed in one of three such reboots.
The other half of OUT-6, a gap behind a narrow link, is [STALL-5](STALL-5-small-uploads-wait-for-large-ones.md).

**Cause.** A node that replays its log asks for payloads that its peers have since dropped, and so asks every peer. The handshake with the half-deaf one never finished, and held the repair for the 5 s that a dial is allowed.

**Fix.** A fetch is given up as soon as the health table calls its peer silent.

**Test.** `TestAFetchDoesNotWaitOutTheDialOfASilentPeer`. The scene with five nodes was not run again.
