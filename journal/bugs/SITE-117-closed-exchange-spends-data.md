# SITE-117. An exchange that cannot be opened makes the others take a turn every minute

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** An idle site used 307 MB a month.

**Cause.** To try it again, the agent opened all its exchanges anew.

**Fix.** It tries only that one.

**Test.** `test_an_exchange_that_cannot_be_opened_gives_the_others_no_further_turns`.
