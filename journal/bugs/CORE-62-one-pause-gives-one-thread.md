# CORE-62. After one pause, a node said that it got only a fraction of a core

State: fixed, as far as it misled.

**Found by** an independent check of the fix of [STALL-9](STALL-9-two-faults-in-a-row.md), which caused it.

**How it showed.** After five of six pauses of 0.3 to 3 s, an idle node logged that line, and ran on one thread for 0.25 to 0.5 s.

**Cause.** A starvation is remembered for a while after its signs. A node that is idle meanwhile uses little beside free cores, just as one under a quota does.

**Fix.** The line is logged only after 1.5 s on one thread. The short spell itself stays. It begins only while the node uses under half a core, and ends at the next look if it needs more.

**What was tried.** We had a node go down to one thread only while it was still waiting for a processor. One pause of six then still did it, so we also spaced the looks by a full 0.25 s. Both can make a node find a quota later.
In twelve runs of each build, side by side, on four schedules with starved nodes, the old one had gaps of up to 2.8 s. The new one had 3.0 and 3.2 s once each. Those runs are few, but the gain was too small for any risk.

**Cost.** None.

**Test.** `TestOnlyAQuotaThatLastsIsLogged`.
