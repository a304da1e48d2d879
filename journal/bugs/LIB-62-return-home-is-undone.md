# LIB-62. An answer that was on its way undid a client's return to its home node

State: fixed. Found by moving `test_a_site_leaves_a_slow_node_and_returns_once_it_is_well` onto [the tests' clock](../python-clock.md), where the return sometimes took over 15 s.

**Cause.** A request starts the look at the home node, and then goes to the node in use. If the look was answered first, the client went home, and the request's own answer then moved it away again.
Each time cost 2 to 6 s and another look. No answer was wrong, but clients stayed unevenly spread for longer.

**Fix.** A request that began before the return does not move the client. If the home node fails again, the next request leaves it as usual.

**Test.** `test_an_answer_that_was_on_its_way_does_not_undo_the_return_home`, which fails without the fix.
