# A restored cluster starts closed

**The problem.** A restore rebuilt lost history from a list, the operator's memory and the sites' resends. The cluster served from its first second, so the operator raced the sites.
A revoked token worked until the revocation was repeated. An unscored site got the full weight until the first validation set was back (OPS-35), and a replaced set scored new models (OPS-53).
Each fix had added a field to the list, or a rule to its merge, and each left a remainder, because nothing can prove that a list is the last.
The guide even taught editing the list by hand, which an override then applied only in part (REST-37, OPS-72).

## The options

| option | outcome |
| --- | --- |
| More fields and rules in the list | Tried for two releases. The restore code grew to 2,645 lines, and about twenty ways to a wrong answer were still listed. |
| Refuse all work from before the restore | It discards the sites' work, and still lets a revoked token in. |
| A flag `--closed` | Scripts would go on working, but the default would stay wrong. |
| **Always closed, until `logitx open`** | Chosen. It costs scripts one command, and sites the time that the operator takes. |

The [log backup](../docs/guides/backups.md) leaves nothing to repeat in most cases. But a chain can no more prove that it is the last than a list can, so it closes the cluster too.

## How it works

`Meta.Closed` has the last line of the audit log that the state is sure of, and its time. It is replicated state, so a restart opens nothing, and every node says the same.
The check is in `State.Recognise`, through which every command and read of a site or reader passes. An upload that was already on its way at an override is refused by the rules, and not only at the door.
The refusal is `unavailable`, on which every client keeps its work.

- **A token that the cluster does not know also gets `unavailable`,** on the routes of sites and readers. It may be of a site that was enrolled after the backup, and `bad_token` is final. A token that is known to have ended still gets `bad_token`.
- **The generation's period starts again at each step of the clock.** So none ends, none shows as overdue, and the sites have a whole period once they can return.
- **A second restore of a closed cluster keeps the earlier point,** since nothing says that the first loss was repeated.
- **The point is the backup's, even with a list.** A list has no validation labels and no audit labels, and one that a closed cluster saved would hide the earlier loss.

## Below level 3

A restored cluster has only new nodes, and starts at level 3. An override during an upgrade is harder, since a node of release 0.3 stops at a command that it does not know.

| option | outcome |
| --- | --- |
| Stay at level 2, and have the new nodes work the closure out from the audit log | An old node that rejoins would serve sites while `status` says that the cluster is closed. After going back and upgrading again, it would close by surprise. |
| Take an unconfirmed exchange of level 2 for closed | Clusters that were overridden long ago would close at the upgrade. |
| **Raise the level, unless a node that answers runs an earlier release** | Chosen. A silent node that returns with the old release stops, and asks for the new one. If an old node answers, the plan says that the cluster will not be closed, and how to have that. |

## What `open` replaces

`exchange set --confirm-repeated` was a step of every restore with no list. Now whatever is appended while the cluster is closed counts as repeated, so the usual restore needs no such step.
To let `open` end the doubt altogether was weighed, and is not safe: an operator who has forgotten an append, and later appends something else, would get the undone uploads counted for it (L-56, L-58).
So later appends stay in doubt, with a list too, until the undone uploads are stale. The flag remains for a repeat that comes late.

`--settle-generation` remains too. Only the sites know the generation, so the operator's `open` says nothing of it. A list is no longer taken to have the last one: every restore now [waits](waiting-after-a-restore.md).
That holds back only the uploads that may have become stale since the list, for at most 11 minutes.

## What remains

A restore undoes what came after the end of what it is given, and the operator may open the cluster without repeating it. `internal/exchange/limit_of_restores_test.go` asserts that limit in each of its forms.
