# STALL-33. An idle leader that loses large packets before its probes have connected keeps the lead

State: partly fixed.

**Found by** one run of `TestASlowLeaderIsReplacedAndNamedAndThenTrustedAgain` beside other tests.

**How it showed.** The fault began 0.35 s after the leader had started. Both followers called themselves slow, the leader never did, and `status` called it unreachable for the test's two minutes.

**Cause.** By the logs' times, the leader's first probes were refused, since its peers had yet to listen. They were dialled again after 0.25 s, and the ledger's connections after 0.1 s.
So it served before its probes had connected, and then their handshakes were lost. A node with no answer to its probes takes itself for cut off, and draws no verdict.

**Fix.** Probes are dialled again as soon as the ledger's connections are.

**What stays open.** The window is only narrower: the probes' handshakes must end before the election does. By reading, such a leader gives up once its entries are large, by the rule of fitness.

**Cost.** Twelve more dials a second to a dead peer.

**Test.** No test forces that order. The one that found it can still meet it.
