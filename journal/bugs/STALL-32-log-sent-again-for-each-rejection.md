# STALL-32. After a link healed, the leader sent its whole backlog hundreds of times

State: fixed.

**Found by** a trace of [STALL-9](STALL-9-two-faults-in-a-row.md), in which about a third of the runs took 10 to 35 s longer than the rest.

**How it showed.** The node whose large packets had been lost caught up in half a second. It then fell behind again, and refused its clients for up to 30 s. In 2 runs of 12 that was long enough to fail the run as `payloads-kept`.

**Cause.** The new leader's first append was lost. Raft repeats it for every answer to a heartbeat, and each read brings one. `sendAppend` turns a repeat into two empty appends, one for each end of what is on its way.
In one trace, 442 such pairs waited for the connection. The follower accepted the first of each pair and rejected the second. Raft sent the whole backlog after each acceptance, and went back at each rejection.
New entries queued behind all those copies, on a link of 60 Mbit/s.

**Fix.** Once Raft has gone back and the peer has accepted again, the leader ignores rejections of what it had sent before. It always heeds one of its latest append, so a second loss is still found, at the next heartbeat. It also repeats an append only once in a tick.

**Cost.** A second loss can be found one heartbeat later.

**Test.** `TestALogIsNotSentAgainAndAgainOverAHealedLink`, in the simulation. Without the fix it sends 7.4 MB of a log of 32 kB.
