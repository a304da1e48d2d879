# REST-202. One node of 0.3 was taken to speak for the cluster

State: fixed.

**How it showed.** In an independent check, a revocation exited with 0 while the job was dead, since a member of 0.3 had answered `not_found` to the wait. The same answer ended the job (REST-205).

**Cause.** The client took any node's `not_found` as final, and the wait took it for success.

**Fix.** `Along` passes over a node that lacks the route, for every request, until most nodes have said so. An act that a node has called unsaved needs a yes in any case.

**Test.** `TestOnlyANodeThatKnowsLogBackupsCanSayThatAnActIsSaved`, `TestOneNodeOfAnEarlierReleaseDoesNotEndAFollower`

**Cost.** A request that no node knows is refused after a second round trip.
