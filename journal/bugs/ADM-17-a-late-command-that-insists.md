# ADM-17. A late copy of a command that insists can end a later token

State: open.

**How it showed.** It is the price of the fix of [ADM-1](ADM-1-a-stolen-token-blocks-its-own-end.md), and was seen in its design. A revocation or rotation is overtaken three times, and its sender is killed while the fourth try is on its way. If that arrives within 10 s, it ends a token that was issued meanwhile. Rotating again mends that.

**Cause.** The node cannot tell the operator's later command from a thief's, since both may come with one token.

**Why it is open.** [The other designs](../commands-that-insist.md) let a thief keep the token, which is worse.

**Test.** `TestALateRevocationThatInsistsEndsNoLaterToken` is expected to fail.
