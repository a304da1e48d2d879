# A version is a set of receipts

## The problem
An upload must count exactly once through crashes and retries, and every version must list exactly what it contains.
The usual design keeps a running sum for each shard and an aggregation job that publishes it. Then "was this upload
added?" is a fact about a sum, which cannot be asked afterwards, and every crash between "receipt" and "added" needs
an argument. The research notes found no peer system with a durable receipt: one of them deletes a late result while the
site logs success.

## Options
These were weighed by reasoning; only the last was built.

| | |
| --- | --- |
| Sums in the replicated state | 56 kB of state changes for each 7 kB upload, on every node, read or not. Replacement and expiry need the old payload inside the apply loop, so one missing payload stalls the ledger. |
| A job that publishes every K receipts or T seconds | Blunts differencing, but a receipt then waits for a second commit, and "in at least one version" fails when a site replaces its upload between two publications. |
| **The step that issues the receipt also makes the version; labels are a cache** | The apply loop never touches a payload. A crash can lose only the cache. |

The cost of the last is that a reader can subtract two successive versions and learn one site's upload
([security.md](../docs/design/security.md)).

## What followed from it
- **A receipt is named by its version.** Each accepted upload makes one version, so (exchange, shard, version) is unique,
  and needs no counter or table. The site's name is part of the id so that a fate is found without an index.
- **No list is ever stored.** A receipt has the version it joined in and the one it left in. The list of version `v` is,
  for each site, its last receipt from `v` or before, unless that had ended by then. A hot shard makes thousands of
  versions a second with 634 receipts in each; storing the lists would be megabytes a second for one shard.
- **Slots in memory, the archive on disk.** Each (site, shard) has a slot with its latest receipt, kept for ever, which is
  all that accepting needs. A receipt moves to the archive when a later one takes its slot. So applying a command never
  reads a disk. A retry of a replaced upload is "in doubt" when applied, and the node that took it asks the archive.
- **A shard's header and a site's activity are not saved.** The newest version either added or ended a receipt that is
  still in its slot, so both are recomputed on loading. An upload writes one row, or two if it replaces one.

## Wrong guesses
- The first plan gave each row a pointer to the previous revision, to tell "never accepted" from "forgotten". The slot's
  *first* revision is enough: rows are forgotten oldest first, so if the archive has none at or below a revision that is
  not below the first, the answer is "too old to tell", and at least a horizon has passed since it was superseded.
- Keying the archive by site and shard alone would have needed a delete for every row. Filing it by era (a quarter of the
  horizon) makes forgetting one range delete, at the price of up to six seeks for a lookup.
- To spare each upload a search for expired receipts, the first draft searched only in a shard's first version of a
  generation. A withdrawal can make that version and leave stale receipts behind; the shard now has a flag instead.

`internal/exchange/twin_test.go` checks all this against a twin that keeps every list for ever.

## The window belongs in the state
At first only the payload store knew that an ended receipt's payload was to be kept for the window. The independent check wiped each node in turn and then
could not have the labels of versions a few seconds old: a node that caught up had fetched only the live payloads. The state now lists the payloads of each
window, so they are in use, fetched and moved like any other until it closes. That costs 36 more bytes written for each upload.
