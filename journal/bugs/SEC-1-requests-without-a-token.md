# SEC-1. A caller without a token could stop receipts and force elections

State: fixed.

**How it showed.** On two cores, a stranger asked for a file of the dashboard in 1,500 ranges, or pipelined `OPTIONS *`. A connected site then waited up to 21 s and 12 s for a receipt.

**Cause.** The file server honoured any number of ranges. Requests without a token were never paced, so a connection with its next request always ready kept a processor for 10 ms at a time. `OPTIONS *` passed by the guard altogether.

**Fix.** `Range` is ignored, and the guard answers `OPTIONS *` itself. After a connection's fourth request, those that have shown no valid token share one turn of a millisecond, or more for a large header.
One turn for the whole port bounds the total however many connections there are. A connection that has shown a token gives up its processor between requests.

**Cost.** A health check on a kept connection takes a millisecond longer, and under such a flood it waits its turn, for about a second.

**Test.** `TestAStrangersRequestsCannotStopTheOthers`, which confines itself and its nodes to two cores.

An independent check read the fix, ran no flood, and found nothing.
