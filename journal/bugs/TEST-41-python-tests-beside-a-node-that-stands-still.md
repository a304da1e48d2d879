# TEST-41. Five Python tests failed if a node stood still

State: fixed for four, and narrowed for one. Found by [pausing nodes beside the tests](../suite.md#looking-for-failures-by-chance), and by reading.

| test | cause | fix | evidence |
| --- | --- | --- | --- |
| `test_a_list_is_rebuilt_from_its_changes_even_across_a_restore` | A late read rightly goes to other nodes too, and their handshakes counted as the list. | It counts each distinct request and its answer once. | With all nodes paused for 3 s it counted 11 kB against 6, and now passes. |
| those that call `Cluster.replace` | A replacement is rightly refused while another node stands still. | The lab repeats it, as an operator would. | It failed beside a pause of 9 s, and now passes. |
| `test_a_late_answer_of_a_node_that_was_overtaken_is_not_blamed_on_the_link` | It waited for the end of every read, and did not count one that failed. | It counts those too. | By reading. |
| `test_large_predictions_cross_a_slow_link_once` | After a commit of 2 s, the body rightly goes again. | Its nodes keep their data in memory, so no disk can hold them up. | By reading. |
| `test_a_client_with_one_address_gets_past_its_dead_connections` | The client's own waits take 5.2 s of the 8. | It runs on [a clock of its own](../python-clock.md). | It passes while it and its nodes are paused for up to 3.5 s at a time. |

`test_large_predictions_cross_a_slow_link_once` can still fail if its processes get no core for a second or two, or if `/dev/shm` has under 8 GiB free and the disk stalls.
It is about the buffers of a real link, so it stays in real time.
