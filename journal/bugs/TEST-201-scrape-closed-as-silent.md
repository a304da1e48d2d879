# TEST-201. A scrape whose request had arrived was closed as silent

State: fixed.

**Found by** an independent check, after `TestNoCallerCanStopTheOthers` had failed once.

**How it showed.** Under a flood of silent connections, 14 of 54 scrapes of the monitoring port were reset.

**Cause.** A connection counts as silent until its goroutine has read something, and a flood is accepted faster than goroutines start.

**Fix.** Before any port closes a silent connection, it asks the kernel whether bytes are waiting, and moves such a connection out of that group. A caller that has connected and not yet written still looks like the flood.

**Cost.** One system call for each silent connection that is closed.

**Test.** `TestASilentFloodDoesNotDisplaceARequestThatIsStillUnread`.
