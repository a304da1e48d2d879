# OPS-51. After an override, an erasure missed a node that joined again late

State: fixed.

**How it showed.** An independent check of the operator's tools overrode at a node that had been down for 25 s, and erased a site. Another node joined with its payloads 40 s later, and still had the erased uploads after 150 s.

**Cause.** [OPS-31](OPS-31-erasure-after-an-override.md)'s fix lowers only stamps that are ahead of the ledger's clock. Once the clock had passed them again, their files seemed later than the erasure.

**Fix.** When a node has first caught up in an incarnation, it notes the time, and every erasure reaches what is stamped before that. The time is in the name of an empty file, `payloads/joined-INCARNATION-at-TIME`, which earlier releases ignore.
Doing so at every start needs no file, but each restart would then rewrite nearly all payloads of a cluster that had ever been restored and erased a site.

**Cost.** In such a cluster, each node rewrites its files that have a dead payload once or twice more for each incarnation, and once at the upgrade.

**Test.** `TestAnErasureReachesANodeThatJoinsOnceTheClockHasPassedItsStampsAgain`, `TestAnErasureReachesWhatAnEarlierIncarnationStampedThoughTheStoreRestarts` and `TestARestartRewritesNoFileThatThePresentIncarnationStampedAfterAnErasure`.
