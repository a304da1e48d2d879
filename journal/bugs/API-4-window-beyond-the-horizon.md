# API-4. Content is too old within its window, if the horizon is shorter

State: fixed.

**How it showed.** Found by an independent tester of the API. With `--window 1h --horizon 2s`, a replaced upload and its version's labels were `too_old` after 8 s, though the nodes kept the content and charged for it. A generation of over a week gave such settings by default. Also, past the horizon the list of a revision's receipts was empty, as for one that was never received.

**Cause.** Content is found by its receipt, which is forgotten at the horizon, and nothing related the two settings. The list left out what it could not tell.

**Fix.** A window beyond the horizon is refused. If only one of the two is given, the other's default fits it. The list has `too_old` for each shard on which it cannot tell.

**Cost.** An exchange that was created with such settings keeps them.

**Test.** `TestNoExchangeHasAWindowBeyondItsHorizon` and `TestTheReceiptOfARevisionPastTheHorizonIsNotDenied`.

**Tried on the real system.** An independent tester saw a longer window refused, and forgotten revisions answered with `too_old`. The change needed a new format (API-11).
