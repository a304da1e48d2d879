# A panic in work that only reads

One wrong index in the audit took whole clusters down ([DATA-1](bugs/DATA-1-audit-after-a-new-class.md)). All nodes have the same state and do the same work on it,
so replication is no help, and nor is a restart. `net/http` had hidden this: it recovers a request's own goroutine, but none that the request starts.

| option | why not |
| --- | --- |
| One `recover` round the inspector | The panic was in a goroutine that the inspector starts. |
| Recover everywhere | A half-applied command would be served and saved. `Apply`, saves and the payloads' counts must still end the node. |
| Call the cluster unhealthy | The upgrade that mends the bug waits for health after each node. |
| **Chosen: `panics.Catcher` round each job that only reads** | |

The jobs are the audit, the looks and figures, the census, blending ahead, tidying the cache, blending for a peer, the parts of a read or an export, the checks of a batch before it is proposed,
the polls, and each group of metrics. A callback that runs on the goroutine of a fetch has its panic raised again on its caller's.

The audit and the looks fail apart, and so does each exchange. After a panic the job forgets that exchange and waits 10 s. A panic in one shard's reading or one site's look counts as a failed read.

A caught panic must not go unseen, least of all the audit's, since no clinic is trimmed while an audit protects the labels. `status` names the job until the node restarts, `status --check` fails,
and `LogitxWorkHasPanicked` fires. A node inside a test's process has no catcher, so the panic ends the test. The labs and the crosscheck search their nodes' logs.

`TestANodeOutlivesAPanicInEachJobThatOnlyReadsAndSaysSo`, `TestAPanicStopsOnlyItsOwnJobAndOnlyWhileItLasts` and `TestAJobThatPanicsEndsOnlyItsConnection` plant the panics.
