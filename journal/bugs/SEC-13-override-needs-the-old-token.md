# SEC-13. An override at a node that missed `admin rotate` needs the old token

State: fixed.

**How it showed.** It was found by reading. One node is down during a rotation, and the other two are then lost. The survivor does not know the present token, and the operator may no longer have the old one.

**Cause.** A node without a majority judged a token by its own disk alone.

**Fix.** For an override, and only while it has no majority to ask, a node also accepts the token that its file names now. `admin rotate` writes that into the files, which the operator copies out.
The token then becomes the administrator's in the new history, so the old one ends, and the plan says so. The command finds the node's address in its file, since the node shows that token no status.

The file may be the one that is out of date, and name a token that has leaked. So such a token needs the proof of SEC-4 even for a dry run. The proof was not made enough by itself,
because the clients' port is open to many more than the peer port is.

**Test.** `TestAnOverrideAtANodeThatMissedARotationTakesThePresentToken`. It now also tries the token without the proof, the proof with an unknown token, and the old token afterwards.

**An independent attack** found, by reading, only that the connection stayed a stranger's while the uploads were counted, and so could be closed to make room. The proof now vouches for it (`TestTheProofOfAnOverrideProtectsItsConnection`).
An outside check saw a dry run wait for a status in vain. That happens if the node is not yet listening when the command first looks for it, so the command now goes on looking.
