# LOAD-1. A frozen leader stopped some sites for 8 s, where a dead one cost 1.3 s

State: fixed.

**How it showed.** `workloads/silent-leader.toml` had gaps of 7.8 to 8.7 s. In the record, the site that waited longest had sent its model's score to the leader 1.5 s before that froze.
It asked no other node, and had its answer from the leader 11.4 s later.

**Cause.** A site's uploads wait for their model's score. In the Go client the score had the patience of any other call, which allows for a full link and is over 9 s by satellite.
Each score also began at the site's home node, even when its uploads had left that. The Python client already watches its scores with small questions.

**Fix.** `Stripes.Precede` sends a score to the node that last answered the site, and to a second as soon as the first has been silent for a second more than the link explains.
That alone left 3.7 s, since the uploads' handshake came after the second score. On a long path the two now overlap. An independent check found that a second frozen node of five still cost the whole patience, so each node of a minority now has a short wait, and other zones are asked first.
`bench` and torture name the site that waited longest.

**Cost.** A score that is held up by lost packets is sometimes sent twice.

**Test.** `TestAScoreAndItsUploadsLeaveAFrozenNodeWhateverThePatience` and `TestAScoreLeavesTwoFrozenNodesOfFiveWhateverThePatience`. The workload then had gaps of 2.4, 2.0 and 2.5 s with the seeds 1 to 3, with the definition of a gap unchanged.

`python -m lab.beside` froze the leader of three for 10 s under 24 Python sites. In its one run, the longest gap was 1.5 s on fast links and 0.7 s by satellite, beyond what that link explains. A starved leader gave the same figures.
