# SITE-14. An archive server that trickles stops the agent altogether

State: fixed.

**How it showed.** The server sent a byte every 10 s. The shards that were already at the site got no receipt, and one piece would have taken 30 days.

**Cause.** The turn's time was looked at only between shards, and a request was limited only in its silences.

**Fix.** The turn's deadline goes into each download, and a thread shuts the socket when it has passed, or when the download has fallen a minute behind 1,600 bytes a second. That covers headers, endless hints and tiny pieces as well as bodies, and the validation items and repairs as well as shards. A server that takes no `Range` cannot go on after a cut, so it has an hour more if it keeps up the pace. `run --once` and `check` have no deadline, and only the pace limits them.

**Cost.** A link below 13 kbit/s fetches for only a minute or so in each turn.

**Test.** `test_a_server_that_trickles_does_not_keep_the_shards_that_are_here_from_being_uploaded` and `test_a_server_that_trickles_over_tls_is_given_up_with_no_turn_to_end`, in python/tests/test_agent_archives.py.

**An independent check** found that a redirect to a malformed host name raised an error that ended the whole turn. Any error of the HTTP client now ends only that download (`test_a_redirect_to_a_malformed_host_does_not_stop_the_shards_that_are_here`).
A second check found that the first test had been given 90 s in place of its original 20, and so would pass a long overrun. It has 20 s again.
