# SITE-70. A Python client that had been closed could write into one of the program's files

State: fixed.

**How it showed.** A study that opens and closes many clients in one process stopped once, because the output of a command that had succeeded did not begin as JSON does.
We did not catch that run again, but the cause below would do it, and can be shown at will: a client was closed while a node was frozen, and a file that was opened next had 24 bytes overwritten when the node woke.

**Cause.** `close` closed the sockets while requests were still waiting on them in the background, which is usual after a request has been repeated at a second node.
OpenSSL knows a socket only by its number, and the next file or pipe that the program opened got that number. The request then read five bytes of it, found no TLS record there, and wrote an alert to it.
That file could be a model, or the spool of a site that had been opened again.

**Fix.** The link counts the requests that are under way, and the last of them closes the connections. None begins after `close`, which still does not wait.

**Cost.** A request that is under way goes on until it is answered or times out, and the client's connections stay open for that long.

**Test.** `test_a_request_that_outlives_its_client_leaves_the_programs_files_alone`.

**Attack.** An independent check found `close` sound, but showed with arranged timing that the pool of connections can itself close one that another thread has just taken, with the same harm.
Each socket now counts its own users too, and the last of them closes it (`test_a_connection_that_expires_as_it_is_taken_leaves_the_programs_files_alone`).
