# LIB-2. A process with the old token kept another from sending

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** After `site rotate`, a second process with the new token got no receipt, and its `flush` raised the first one's `bad_token`.

**Cause.** The sender kept its turn whatever stopped it, and passed its fault to the others through the spool.

**Fix.** It gives up the turn after every failed attempt. Each process then meets its own faults, so the shared note is gone. Offline, each open process now makes attempts of its own.

**Test.** `test_a_site_with_an_old_token_lets_one_with_the_new_token_send`.
