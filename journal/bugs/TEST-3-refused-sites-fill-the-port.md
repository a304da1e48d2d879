# TEST-3. A node with an empty disk closed sites' connections without a refusal

State: fixed.

**How it showed.** Without the race detector, `TestANodeWithAnEmptyDiskRefusesEverySiteWithAReason` mostly failed: of 634 sites that each called three times, some got EOF and no refusal.

**Cause.** The node was at fault. Its metrics showed 827 to 1,005 connections closed to make room in each of three runs, including two that passed. The test looked only at the log, which reports a limit later.
After a refusal the handler waited 250 ms for the sender to hang up, and meanwhile kept the 96 KiB of a request. A site that called again at once therefore had two or three such connections,
and the port has room for 850. The race detector slowed the callers enough to stay below that.

**Fix.** Once the refusal is flushed, the connection is taken from net/http and from TLS, and the wait and the discarding of the body happen on the bare socket. That costs and is charged 12 KiB.

**Test.** The same test, which now also requires that the metrics count no closed connection, and runs with the floods, without the race detector.

An independent check read the fix and found nothing.
