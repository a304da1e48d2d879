# STALL-33. An idle leader that loses large packets before its probes have connected keeps the lead

State: fixed.

**Found by** one run of `TestASlowLeaderIsReplacedAndNamedAndThenTrustedAgain` beside other tests.

**How it showed.** The fault began 0.35 s after the leader had started. Both followers called themselves slow, the leader never did, and `status` called it unreachable for the test's two minutes.

**Cause.** By the logs' times, the leader's first probes were refused, since its peers had yet to listen. They were dialled again after 0.25 s, and the ledger's connections after 0.1 s.
So it served before its probes had connected, and then their handshakes were lost. A node with no answer to its probes takes itself for cut off, and draws no verdict.

**Fix.** Probes are dialled again as soon as the ledger's connections are.

**Second fix.** That only narrowed the window. A leader now calls itself slow if a majority's probes have kept coming for 4 s, while its own have had no answer. A dial from before a heal has timed out by then, so only lost handshakes explain that.
A trial build failed every leader's probes for its first 3 s, which forces the order. Without this fix, both cases of the test that lose large packets had not ended after 40 s. With it, six runs of six passed in 5.2 to 6.3 s, when the rule waited a second less.

**Third fix.** If the followers' probes had not connected either, nothing showed the leader its fault. So the ledger now stands in for their probes: the verdict falls once it has heard a majority without the leader for 4 s, while no majority answers the leader's probes.
We rejected a verdict for any leader whose probes have no majority. That would also fall on one whose only live follower is too starved to shake hands, and hand the lead to that follower.

**Cost.** Twelve more dials a second to a dead peer.

**Tests.** `TestALeaderThatLosesLargePacketsBeforeItsProbesHaveConnectedIsSlow`. `TestALeaderThatLosesLargePacketsBeforeAnyProbeHasConnectedIsSlow`. Both play the table alone, and no test has this order on whole nodes.
