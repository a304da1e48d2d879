# LIB-60. The client took a full link for an idle one, and sent its validation predictions again

State: partly fixed. Found by running the Python tests with paused nodes, and with slow syncs. `test_large_predictions_cross_a_slow_link_once[10000-64]` failed in both runs.

**How it showed.** The site sent 140,579 bytes in place of the usual 113,179. A trace of a like run showed a second `PUT` 0.2 s before the first was answered.

**Cause.** A body is sent again if a small question is answered within about a round trip, since the link is then idle and the body's connection must have died. The round trip was the least of the last eight.
After 15 s all eight had queued behind the body, so 1.8 s passed for an idle link's 0.6 s. The test's body ends just then, and it passed only if the node answered within 50 ms. A longer body would share the link with its own copy.

**Fix.** `Link.put` compares with the least round trip since just before the body left.

**Cost.** If the path becomes over 0.25 s longer just as the body's connection dies unnoticed, the body is sent again only at its time-out: about 3 minutes for 267 kB.

**Test.** `test_a_body_is_sent_again_only_over_an_idle_link`, on a clock of its own. The test that found it is unchanged.

**What stays open.** That cost. `test_a_body_is_sent_again_over_a_path_that_has_become_longer` is expected to fail: 100 kB are not sent again within 50 s.
A longer path and a full link give the client the same slow answers. One more sending was tried, after the time that the body takes at 64 kbit/s. It came after about 13 s in that test, and just as soon on the full link, which is this bug again. A later sending would shorten the wait only by as much as it raised the slowest link that works.
