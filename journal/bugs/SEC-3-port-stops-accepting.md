# SEC-3. One stranger at one address kept a nearly idle node from accepting connections

State: fixed.

**How it showed.** A stranger kept 6,000 connections going, each with a large header, an unknown token and a body that never came. A site at another address waited up to 20 s to connect.

**Cause.** The handlers of evicted connections slept on, so their memory lingered. Meanwhile `Accept` paused for each newcomer, and the kernel's backlog filled.

**Fix.** An eviction ends the context of the connection's request. `Accept` never pauses; a newcomer pauses by itself once it has read something, which is when it begins to cost memory.

**Test.** `TestAStrangerCannotKeepThePortFromAcceptingConnections`, on two cores. `TestNewcomersPauseUntilEvictedConnectionsHaveEnded` required the pause in `Accept`.
It now requires none there, and the same pause at the newcomer's first read. The other floods keep their limits on memory and time.

An independent check read the fix, ran no flood, and found nothing.
