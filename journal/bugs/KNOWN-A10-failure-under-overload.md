# KNOWN-A10. Under overload, the loss of a node can make a site wait over 3 s

State: partly fixed. It stays open for thousands of sites, and for clients that do not ask for their window.

**How it showed.** Gaps of 3.2 to 6 s were seen with 634 sites. With 20,000 sites near the capacity of fifteen machines, [abandoned work](abandoned-work.md) saw up to 56 s.

**Cause.** In the first, what a site had in flight at the dead node must go again through a share that can be a fifth as large ([the trace](../light-sites-in-a-flood.md#through-a-kill-known-a10)). In the second, sites that wait dial again, and their handshakes take up to 40% of the nodes' processor time.

**Fix.** Shares now vary less, since saturated disks no longer pass for a narrow link. Since [STALL-10](STALL-10-narrow-link-that-receipts-need.md), a Go site has less in flight at a crowded node, and so less to send again.
Two more tries did not show it. On nine cores that ran nothing else, `workloads/overload-failover.toml` had a longest gap of 1.4 s at scale 0.16 on disks of 40 MB/s, and 1.6 s at scale 0.3 on disks of 20 MB/s.
It does show with 9,000 sites on nodes of one core each, where a leader that was frozen for 2 s cost 8.1 s. [LOAD-2](LOAD-2-crowded-shards.md) has that run, and what its handshakes cost.

Handshakes now give way while a crowd waits, which shortens the second case and does not end it: 9,000 sites beyond their nodes' capacity still waited 12 s. One more run of the first case had a gap of 2.0 s.

**The first case on modelled disks.** With 634 sites at three times what disks of 20 MB/s take, a kill gave gaps of 4.2 and 5.2 s, and at 4 to 5 MB/s up to 9.8 s.
In the run with 4.2 s, receipts came in every second, and no site went over 2.3 s without one. The gap was that of one upload, which queued behind its site's others at both nodes.

| tried at 20 MB/s | longest gap, s | why it was left out |
| --- | --- | --- |
| [a lower least in-flight limit](L-31-light-sites-in-overload.md) | 4.1, 4.3 | It gains nothing. |
| a Go site has half as many of its recent answers in flight | 3.3 | It is still over 3 s. By arithmetic it holds a busy site to 13 uploads a second where answers take 0.4 s. |

**Test.** In release 0.3, `TestOverloadAndAKillHoldUpNoSite` showed the first case every time, as an expected failure. `TestOpenStallOfAFailureUnderOverload` stages it on faster disks, where it has never been seen to fail. The second needs many machines, and has no test.

**In [virtual time](../virtual-time.md).** The first test became `TestVirtualOverloadAndAKillHoldUpNoSite`, with a ceiling of 11.5 s.

**The first case is rarer and shorter.** Under [one controller](../one-controller.md) a site whose share is under one upload has a window of one, so it has little to send again. The gap fell from 8.2 s to between 1.8 and 2.6 s in 29 runs, so we made the test an ordinary one.
Clients that do not ask for their window waited 4.2 s in the same scene.

That was too early. In 48 more runs the median was 2.0 s, 47 were within 2.7 s, and one took 3.65 s. That run has not been traced.
So the bug stays open. Its test is `TestVirtualOpenStallOfOverloadAndAKill`, with the same scene and limit. It may fail with that symptom, up to a ceiling of 5 s.

**The first case is mended for clients that ask for their window.** A repeat took its site's whole turn, and uploads that went again waited among new ones: see [the journal](../sending-again.md).
In 64 runs the gap was 1.5 to 2.4 s. The test is an ordinary one again, `TestVirtualOverloadAndAKillHoldUpNoSite`.
