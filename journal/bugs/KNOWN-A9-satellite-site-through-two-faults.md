# KNOWN-A9. A site on a satellite link waits over 3 s if the node that it moves to fails in turn

State: partly fixed.

**How it showed.** Such a site waited 4 to 6 s with the Go client, and 4.6 to 8.1 s with the Python client.

**Cause.** Each failure costs the site a wait, a handshake and a lookup, one after the other. In the Python client each request also found out for itself that a node was frozen.

**Fix.** The Python client asks a node that has been silent last for 15 s. On a long path it sends a few overdue uploads to the next node in place of a lookup.
On the abandoned work from which this comes, three trials of two freezes in a row then gave 1.1, 2.8 and 3.6 s. It has not been timed since. The Go client is unchanged, and waited 3.2 s in one run of `workloads/two-frozen.toml`.
Such a site needs 1.9 s to notice silence, 1.4 s to connect, and 1.9 s to notice again. So two faults fit in 3 s only if it keeps a connection to a spare node, as a site at work [now does](../redialling.md).
The satellite sites of that workload come and go too often to get one, and it gave 2.9 to 3.2 s, or up to 8.2 s on overloaded cores where the older client had 6.6.

Four more runs of that workload, with the seeds 1 to 4 and eight clusters at once on nine cores, gave 3.8, 3.7, 2.6 and 4.5 s. The records of the three long ones agree with the arithmetic.
Each site took 2.7 to 3.4 s to leave the first node, reached the second just before that froze, and took 2.7 to 4.8 s to leave it.

**Mobile sites too.** With four clusters to four cores, a site at 200 ms had the longest gap, of 3.0 to 4.2 s, in 4 of 10 runs before the standby connections and in 2 of 10 after. The test allows that only of a satellite site, so it failed.
Our first guess, that the first handshake is hedged too late, changed nothing: 13 of 60. A trace showed each such site reaching the second leader just before that froze.
On a long path the Python client looks elsewhere half a second sooner, and the Go client did so only after a slow handshake. With Python's rule in its place, 0 of 60 runs failed. Satellite sites still wait up to 4.4 s.
That is before a busy node's first pulse is due. What it costs a crowd of such sites was not measured.

**Test.** `test_on_a_long_path_an_overdue_upload_goes_to_another_node_without_a_lookup`. `python -m lab.beside --nodes 5` times two freezes in a row. `TestOpenStallOfASatelliteSiteThroughTwoFreezes` is expected to fail at times.

**Two later runs,** with three clusters on six cores, had gaps of 3.0 s at a satellite site. No further change was tried.

**A further attempt** gave each Go site on a long path its standby connection a second after its stream began. In five runs of each build, side by side on five shared cores, the gaps were 2.7, 2.8, 2.7, 3.8 and 3.4 s with that, and 4.4, 2.7, 4.4, 2.6 and 2.7 s without.
Each build broke the limit twice, and the change costs such a site a handshake for every visit. So it was left out.

**In [virtual time](../virtual-time.md).** The workload is now played by `TestVirtualOpenStallOfASatelliteSiteThroughTwoFreezes`, which may still pass.
A scene in which 300 satellite sites reach their next node just as it freezes gave 2.8 to 4.5 s. It kept the limit in 2 runs of 12, so it was left out.
