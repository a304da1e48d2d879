# KNOWN-A15. A cut-off node closes a kept connection without a reason

State: fixed.

**How it showed.** In a heavy check with cuts, 34 frames of 413,113 were sent on a kept connection that the node was closing, and got no answer.

**Cause.** A node that is cut off ends a response to uploads early, and closes the connection because the rest of the body is unread. The response's headers have long said that the connection may be kept,
so a client that has finished sending may use it again at once.

**Fix.** The node first discards the rest of the body, for up to 0.1 s and 1 MiB. If the body ends by then, the connection stays open and the next request is refused with a reason.

A client may have finished sending while more than that is still on its link. To read all of it would keep a slow link busy just when the site needs it for another node, and to announce a close in every response would cost each request a handshake.
So the node ends the response, and at once sends the refusal of the next request, with `Connection: close`. A client that uses the connection again reads it as its answer, which is true, since that request is never read. An idle client drops the connection, as it does after a server's 408.

**Cost.** A response that a cut ends can end 0.1 s later. Its last line is not delayed. A client or gateway may log that it was sent a response which it had not asked for.

**Test.** `TestACutOffNodeAnswersTheNextRequestOnAKeptConnection`, which now also checks the reason.

**An independent attack** found nothing by reading, and saw the test fail without the second refusal.
