# SEC-13. An override at a node that missed `admin rotate` needs the old token

State: open.

**How it showed.** It was found by reading. One node is down during a rotation, and the other two are then lost. The survivor does not know the present token, and the operator may no longer have the old one.

**Cause.** A node without a majority judges a token by its own disk.

**Fix.** None has been tried. An override now needs the node's file as well (SEC-4), and that proof might be made enough by itself.

**Test.** `TestAnOverrideAtANodeThatMissedARotationTakesThePresentToken`, which is expected to fail.
