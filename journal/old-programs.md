# The programs of 0.1 and 0.2 are no longer served

**The problem.** Seven open wrong answers needed a client or agent of 0.1 or 0.2 (KNOWN-B11, L-45, SITE-96, REST-32, REST-36, REST-44, LEAD-13), and two a cluster below level 2 (API-9, PAGE-8).
Those programs do not say which uploads had receipts, nor when a model was made. The nodes guessed for them, in four special cases, and each guess left a remainder.

## Clients

| option | outcome |
| --- | --- |
| Refuse them as `unavailable` | They keep their work, but `flush` reports nothing, so nobody at the site learns why. |
| Refuse every request that does not name a recent release | That would shut out programs which follow the API's reference. |
| **Refuse their `User-Agent` as `needs_upgrade`** | Chosen. The real clients and agents of both releases show the message, and their waiting uploads count after the update. That holds too for a client that is running at the finalizing. |

They are refused from level 3, so that a rolling upgrade costs them nothing, and the operator can still go back.
All four special cases concerned the uploads that a restore had undone. So at level 2 those clients are also refused while such uploads can return, and the special cases are gone at both levels.

`upgrade finalize` names them first. A record in the ledger would have been complete, but level 2 is frozen, so the nodes note it in the activity that they share.
That is lost if all nodes stop together, and knows nothing of a site that has not called since the upgrade. So the command also counts the sites that it has not heard.
The first version took any other caller for an updated site. `logitx site add` and `logitx doctor` use the site's token too, and hid an outdated one; Go programs now say nothing either way.

## Levels

Below level 2, a node replays its log and takes part in Raft. It answers the reads of administrators, and the commands that back up, mend the nodes and finalize. One check at the door replaces those in each handler.
To refuse the reads too would have been simpler. But an operator should be able to verify the data before a step that cannot be undone, and the tests of old disks compare every recorded answer at the old level.
The clock and the declaring of losses go on, since finalizing and removing a node need them.

The older, partial signature of the authority is gone with the nodes that needed it.

## What stays

The rules of levels 0 and 1, since a crashed disk has log entries that only they can apply. `HidesReceipt` and `FirstNumbered`, for the logs of level 2. Every migration of stored data.
The Python package keeps its lock against an old program on the same spool, and can still talk to an old cluster, since sites are now told to update first.
