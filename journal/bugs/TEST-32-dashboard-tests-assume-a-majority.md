# TEST-32. The dashboard's tests assumed that a node always has a majority

State: fixed. Found by a reading of `lab/simulated.py`, and by pausing nodes at random for up to 5 s beside the tests.

| what failed | cause | fix |
|---|---|---|
| With both followers paused for 4 s, simulated sites got 5,472 receipts for 5,504 uploads | They never read their answers, so an upload that was told "not now" was dropped. They also tried each node only once | They send such uploads again, as a site must |
| `test_an_address_that_named_no_exchange_gets_the_one_that_is_shown` | It noted the chosen exchange before the page had any | It waits for one |
| `test_charts_keep_their_past_when_a_node_dies` | A node that cannot confirm a token gives no points, and the test took that for a lost past. It has just killed a node, which may have led | It compares the next answer that has points |
