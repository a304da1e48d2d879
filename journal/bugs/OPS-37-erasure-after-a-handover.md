# OPS-37. An erasure missed a node that had handed its shards over

State: fixed.

**How it showed.** An independent check added a node to a zone, and then erased a site. Half of its uploads stayed on the zone's first node until a window had passed.

**Cause.** That node kept the shards' payloads for a window, but no longer heard of their uses, so the erasure did not release them.

**Fix.** They die once the handover is done, as they already did at a restart. The new owner has them all by then.

**Test.** `TestAnErasureReachesShardsThatWereHandedOver`.
