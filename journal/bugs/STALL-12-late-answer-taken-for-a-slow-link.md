# STALL-12. After one node had been paused and resumed, the Python client no longer failed over in time

State: fixed.

**How it showed.** Found by an independent tester of the clients, on an idle cluster. A node was paused for 18 s during a read, and resumed. When a node was paused again much later, `version()` raised `UnreachableError` after 30 s, although the other two answered.
After two such pauses a receipt took 12.7 s. A stall of the site's own link did the same.

**Cause.** A request that another node has overtaken stays open, and its late answer was taken for the speed of the link. The client's waits grow with that figure, and only further transfers wore it down.

**Fix.** A request to a node that has been overtaken teaches nothing about the link. A stall of the link cannot be told apart in that way, so there are two more changes.

- A request that has waited 1.25 s and four round trips asks its node a small question, as uploads and scores already did. If only another node answers, the request goes there too, whatever the link's past says.
  So it does if its own node answers promptly and nothing of the request's answer has come. Another independent tester showed that a connection which a router had forgotten was otherwise waited for until the call's end.
  The questions are repeated at growing intervals, and once every node has been asked the request is made one more time. With all of its open connections dead, that tester's read from three nodes now takes 8 s.
- A late reply to uploads counts for no more than a clinic's link would need for their bytes, and only for 10 s.

The Go client needs none of this, by reading: it is told its link, and what it learns only shortens its waits.

A client with only one address, such as a gateway's, could still fail. An independent tester had a router forget the eight connections that a `refresh` leaves open. The read raised `UnreachableError` after 30 s, and the next took 18 s.
Each question took another dead connection, and the intervals triple. Now, once every node has been asked and a question has had no answer either, the next questions and the repeated request use a second pool, which keeps an idle connection for only 5 s.
Such a read takes 5 to 7 s. The other dead connections stay until they are met or 50 s have passed, so the next few calls can take as long. They are not dropped, since a congested link also leaves questions unanswered, and would pay for new handshakes.

**Cost.** While large answers arrive over a slow link, the client asks one small question about every second. A site whose link is slower than 256 kbit/s, or whose node is overloaded, asks about its uploads more often than it did.

**Test.** `test_a_read_leaves_a_silent_node_however_slow_the_link_once_was`, `test_a_read_whose_connection_has_died_is_made_again_however_slow_the_link_once_was`,
`test_a_late_answer_of_a_node_that_was_overtaken_is_not_blamed_on_the_link` and `test_one_late_reply_does_not_put_off_the_next_failover`.
In the tester's four cases, the reads now take 0.3 and 1.6 s, and both receipts 1.0 s.
`test_a_client_with_one_address_gets_past_its_dead_connections` has one dead connection, and eight.
Behind a relay that forgot eight connections, a read failed after 30 s without the second pool. With it, four reads took 6.2 to 6.6 s each, and the fifth 0.2 s.

**Tried on the real system.** An independent tester saw the four first cases take 0.3 to 1.6 s, and 65 calls beside 13 pauses at most 1.7 s. Refreshes at 32 and 64 kbit/s were about 7% slower, in one run each. A read on a silently dead connection still failed, which was then mended. A second tester saw that read take 8 s, and no more reads than before on links of 32 to 256 kbit/s.
A third saw a read with one address and eight dead connections take 6.5 s, and links of 32 to 256 kbit/s at most 6% slower.
