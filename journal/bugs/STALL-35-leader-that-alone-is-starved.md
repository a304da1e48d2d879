# STALL-35. A leader that alone has almost no processor time makes sites wait 3 to 10 s

State: open.

**How it showed.** An independent check held only the leader to 0.05 cores, with the nodes 30 ms apart. Sites waited 3.9 s with five nodes. With syncs of 60 ms too, they waited 5.4 s with three nodes, and 6.6 to 9.7 s with five.
A leader that was paused in the worst of those scenes cost 2.8 s, so here a slow node is worse than a dead one. Release 0.3 took 5.5 s in it.

**Cause.** By the logs, the leader takes 1.9 to 4.4 s to find itself slow. Meanwhile its heartbeats come often enough that no election succeeds. Its handover then times out, which costs 0.8 s more.

**Fix.** None was tried. Only a slow leader judges itself, and followers that judged it too would be a new mechanism.

**Test.** `TestOpenStallOfALeaderThatAloneIsStarved` has three nodes on real processes. Twelve runs, three at a time on two cores, had gaps of 2.8 to 4.0 s, and eleven broke the limit.
In virtual time the scene keeps the limit, with gaps of 1.6 to 2.8 s, since computing takes no time there.
