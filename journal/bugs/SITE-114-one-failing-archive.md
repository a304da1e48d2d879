# SITE-114. One archive that gives a server's error stops all downloads

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** With a 500 for one archive of six, a new site got none.

**Cause.** Any failure was taken for a dead link, and the same shard came first each time.

**Fix.** The agent goes on after up to three errors of the server. A download that got nowhere is tried last in the next turn.

**Test.** `test_one_archive_with_a_servers_error_stops_no_other`.
