# LIB-201, LIB-202, LIB-208, LIB-210, LIB-212. One route, process or node held up a site

State: fixed, but a process that is stopped while it has uploads to send still keeps the turn.

**Found by** an independent check.

| id | cause | fix | test |
| --- | --- | --- | --- |
| LIB-201 | Only listed routes were timed by their progress, so the list of lost uploads was asked of every node and given up, again and again. | Every request but the three brief ones is timed so, and copies end when it is given up. | `test_any_long_answer_crosses_a_slow_link_once` |
| LIB-202, LIB-212 | An idle process kept the spool's turn. If it was stopped nobody sent, and a newly opened site left the question about losses to it. | An idle sender gives the turn up. | `test_an_idle_program_that_is_stopped_keeps_no_other_from_sending`, `test_a_new_site_learns_of_a_loss_beside_an_idle_one` |
| LIB-208 | A proxy's or a certificate's error at one node ended `flush`. | It is that node's failure, until every node has had it. | `test_uploads_go_to_a_node_that_the_proxy_allows` |
| LIB-210 | The example student asked for shards whose items it lacked. | It names those that it has. | `test_student` |

The tests of LIB-201 and LIB-208 failed before. That of LIB-202 uses a new private name, so for it and the other two only the check's own scenes show the old behaviour.

**Still open.** The list of lost uploads comes in one piece before anything is sent. A process that is stopped while it has uploads to send keeps the turn.
