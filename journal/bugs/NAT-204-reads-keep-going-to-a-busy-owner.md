# NAT-204. Reads keep going to an owner that is too busy to answer

State: open.

**How it showed.** An independent check played `country.toml` without scores on fifteen machines, at 60,000 uploads a second. Passed reads queued by the thousand at two nodes whose neighbours took their cores, while other owners were idle.
One such node changed between slow and well every few seconds, and a leader that had lost 3.5 cores led for over 25 s.

**Cause.** A read goes to the nearest owner that does not call itself slow. After 1 s it goes to the next, but the node learns nothing from that, so each later read waits as long.

**What would fix it.** A node could pass over an owner for a while after a few time-outs, or choose the one with the shortest queue.

**Test.** `TestVirtualReadsLeaveAnOwnerAtWhichTheyKeepTimingOut`, an expected failure, shows the reads. The changing verdict and the slow leader depend on processor time, which virtual time does not have. `country-unscored.toml` shows them on busy machines.
