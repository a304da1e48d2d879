# ADM-17. A late copy of a command that insists can end a later token

State: fixed, from level 3.

**How it showed.** It is the price of the fix of [ADM-1](ADM-1-a-stolen-token-blocks-its-own-end.md), and was seen in its design. A revocation or rotation is overtaken three times, and its sender is killed while the fourth try is on its way. If that arrives within 10 s, it ends a token that was issued meanwhile. Rotating again mends that.

**Cause.** The node cannot tell the operator's later command from a thief's, since both may come with one token.

**Why it stayed open.** [The other designs](../commands-that-insist.md) let a thief keep the token, which is worse. It breaks the promise that a delayed command never undoes a later one. The reference had been reworded to fit, and now states that promise again.

No test at the node can keep both promises: the last message of a starved command and a late copy of it are the same bytes, and meet the same ledger. Only the later command can give way, by waiting until no copy is still good. Two ways were weighed, and neither was built:

- Every command that issues a token waits 10 s. A rotation of a leaked token would take that long too, and a plain caller of the API would not wait.
- A sender notes in the ledger that it is about to insist, and later commands wait only for such notes. That takes a new exchange with every node, also for a recovery, which has no token to ask with. It was too large for the time left to check it.

**Test.** `TestALateRevocationThatInsistsEndsNoLaterToken` was expected to fail.

## Closing

The second way was built: a command that insists first [reserves its account](../commands-that-insist.md#reservations). That test passes, and
`TestNoCopyOfACommandThatInsistsEndsATokenThatItsSenderDidNotKnowOf` tries any order of copies.
