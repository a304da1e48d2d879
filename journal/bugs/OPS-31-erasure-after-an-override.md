# OPS-31. After an override, an erasure left the uploads on a node that had joined again

State: fixed.

**How it showed.** An independent check overrode at a node that had been down for a minute. Another node joined with its payloads kept, as the guide says. It still had all of an erased site's uploads after 130 s and a restart. Another check found the same, as REC-23.

**Cause.** The override put the ledger's clock back, so those payloads' stamps were later than the erasure.

**Fix.** Once a node has caught up, no stamp from before its start can be ahead of the clock. It lowers any that is, counts the references again, and later rewrites those files, so that the lower stamps last.
Moving the clock forward at an override was rejected, since only a wall clock could say how far. So was voiding all stamps on a node with an empty ledger, since they protect the last copies while it replays the log.

**Cost.** Such a node rewrites, once, the files that it wrote while the survivor was down.

**Test.** `TestAnErasureReachesPayloadsFromBeforeAnOverridePutTheClockBack`.
