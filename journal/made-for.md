# What a saved thing was made for

**The problem.** Predictions and labels are numbers by position. A restore can undo a class, a shard or a pin, and the operator can then add another in its place.
Independent checks had a fracture published as a hernia (REST-3), and old predictions counted for new items (SITE-108).
The spool, the cache and the kept datasets each had their own idea of an owner, none of which had names. The description was saved twice, and renewed only if a count changed.

**The decision.** Each model in the spool, and each row of labels, has a `MadeFor`: the exchange's origin, its incarnation, its classes by name, and the manifests that list its items.
`MadeFor.compare` answers "fits", "not yet" or "never". An upload that does not fit is first looked up, since it may have counted. Then "not yet" sets it aside, and "never" answers `wrong_exchange`.
Labels that do not fit count as absent. There is one saved description, which is replaced whole.

| how the cluster is kept from taking what does not fit | outcome |
| --- | --- |
| More parts in `Logitx-For` | A node of release 0.2 refuses them finally, so uploads would be lost during an upgrade. |
| A header with a hash of the class names | Built first, and removed. It covered no items, no reader and no node of 0.2. Each further thing would need a header and a rule. |
| The client compares, and `Logitx-History` names the incarnation that it compared with | Chosen. Within an incarnation an exchange only grows, so the comparison stays true. The node checks one number. |

**Wrong guesses.** One record for a whole cache looked enough. But a process with an older description would then empty the cache of one with a newer, and a kept dataset must outlast a "not yet".
The first fix changed the checksums of kept datasets with no migration, which lost those of release 0.2 (OPS-18), and added a column that older spools never got (OPS-10).

**What it leaves out.**

- The validation set. A score names its set, and only the cluster can tell one that was replaced from one that a restore has undone. Each model already has that name in the spool, and labels do not depend on it.
- Whatever an earlier release saved has no record, and is taken to be for the description that the folder last had.
- A node of 0.2 ignores the header. A client that has not noticed a restore, for at most 30 s, is not stopped there.
- Clients of 0.1 and 0.2 name neither their classes nor their extension, so nothing can tell what theirs were.
- The cluster has only the digests of manifests. If two appends are repeated as one, a site that knew only the first cannot tell that its items are the same. It gets `wrong_exchange` for those shards, and predicts them again.
