# TEST-20. A test of failover fails when its first answer is slow

State: fixed.

**How it showed.** `test_a_silent_node_is_left_long_before_its_time_out` saw two requests of uploads in place of one, in two runs of the Python tests on an overloaded machine.

**Cause.** The client has timed only one request by then. If that takes 0.1 s, the path counts as long, and there it is right to send a small upload again in place of asking about it.
With 0.12 s added to that request, the test fails in the same way with the earlier release's client.

**Fix.** The test sets the round trip to that of a short path, as its neighbour sets that of a long one. Its assertions are unchanged, and it passes with the same delay.

**Cost.** None.
