# The spool, and revision numbers that survive a restored box

**The problem.** The cluster counts an identity (site, shard, revision) once. That is half of "exactly once". The other
half is on the clinic's box, which must never give one upload two identities, nor two uploads one, although it makes
models with no connection, is killed at any moment, and is sometimes re-imaged or put back to last month's disk.

## The spool

SQLite with a synced write-ahead log: one sync in each `submit`. Files in a
folder would need their own transactions for "drop the old upload and queue the new", and their own locking.

- An upload is marked *in doubt* before its first byte leaves, and stays so until its answer is saved. So a cut, a
  time-out, `close` and `kill -9` are all one case: look up what is in doubt, then send what the cluster lacks.
- The client decides only one refusal of a queued upload by itself: `superseded`, when this very run spooled it and never
  sent it. A "never sent" read from disk proves nothing, since the disk may be an old image. Stale backlogs are looked up too.
- A replaced upload is looked up only after its successor has an answer. Before that `not_received` is not final: a
  delayed copy could still count.
- `flush` marks answers in the transaction that takes them. That is at most once; the other choice, at least once, would
  need a fifth call in every script. `receipts()` covers the gap.
- The newest accepted upload of each shard is kept (19 MB for a full pass), so a restored cluster gets it again.
- A second process could have been refused. But a hospital runs one for each GPU, and a slow run overlaps the next. So they
  share, and a lock that dies with its holder picks the sender.

## Power loss

At first the syncs had only been seen with strace. `tests/test_power.py` now stops a real clinic's program at each of its syncs, with a
preloaded library, and notes what is written and what is saved. From each of about 90 moments it makes five disks, which keep none, half,
90%, 99% or all of the unsaved sectors, lengths and names, and opens each against the cluster. It is a model of a disk: one that lies
about a sync is outside it. It shows two faults of the first version:

- A program killed between a commit's write and its sync leaves a commit that the next run can read. That run was told by `submitted`
  that the shard was spooled, and a loss of power then took it away. Opening a spool now always writes, and so syncs.
- Only two levels of folders were synced, so a new `spool=a/b/c` could vanish whole. Now all are.

It also fails with `synchronous = NORMAL`, without the sync of `addresses.json`, and if an upload is not marked before it leaves.

## Revisions

Of these first options only the last was built.

| | a wiped box makes a model offline | a box is restored with a backlog that had since been sent |
| --- | --- | --- |
| a counter | `conflict` or `superseded`: new work is lost | right |
| the wall clock | right, unless the box has no clock of its own, as small ARM boards do not | right |
| a counter, moved above the cluster's at first contact | right | counted twice, and replaces newer work |
| the same, but first look for its digests under other revisions | a retrained model with the same values is taken for an old one | right, for uploads x revisions lookups |
| the same, with a random tag in the number | right | right, for one small request a revision, if the model had a receipt |

A revision is `count * 1,000,000 + tag`. Up to 6632f25 a box that found the cluster ahead of it asked for the receipts of every revision with
its model's tag, up to 100,000 of them. If there were none, the model was new work. That was wrong in two cases, each now a test:

- The model had been replaced in the spool before it was sent. The restored box sent it as the newest, over the later one.
- Its receipts were past the horizon while it was not yet stale. It counted twice.

No search of receipts can mend the first, since the model left none. Nor can the tags: a later revision would need a fingerprint of each
unsent model before it. The box's clock could, but small boards have none. A route that searched by tag would have saved the requests,
mended neither case, and read all of a site's archive.

**So the cluster numbers the models** ([the rules](../docs/reference/api.md#models)), those never sent too. It costs an entry in the ledger for each
model, and no round trip: the answer carries the standing, which the client asked for at that point anyway. A wiped box with one upload,
behind 256 kbit/s and 600 ms, from opening to the receipt (one run each, through `lab.cluster.Link`):

| earlier models | the search | numbered by the cluster |
| --- | --- | --- |
| 120 | 13.3 s, 61 kB | 2.6 s, 5 kB |
| 500 | 43.0 s, 202 kB | 2.6 s, 5 kB |

The cluster's memory needs a bound, and safety must not depend on it. So a model that may have been forgotten is left at its own number,
where it overtakes nothing. I first kept 128 models, and in the second row the new work was `superseded`. It is now 1,024: one every 28 s
throughout the default staleness bound. Stale ones are dropped, so an ordinary site has a few.

What remains:

- A model that the cluster never heard of is new to it. "Made, imaged, wiped, another sent, restored" and "another sent, wiped, made" leave the
  same spool and the same cluster, so only a clock can tell them apart. From level 2 [one does](bugs/KNOWN-B11-unsent-model-of-an-old-image.md).
- Past the 1,024, new work made offline after a restore can be refused. An old model that had been raised, and 1,024 raised since,
  can be told `superseded` or `stale` where it had a receipt.

## Addresses

They come in answers that the client fetches anyway, since a script that runs for a second would not wait for a request of its own. Using
every address that the cluster names would lead a site around the tunnel that it was given, and the tests around their slow links. So a list is
taken only from a node that is in it under the address that was asked.

The Python client follows the placement for its reads, but not for its uploads. Following it saved a sixth of the nodes' CPU under the whole load ([zones.md](zones.md)), but a
hospital sends 10 shards a second, and a clinic would pay a handshake with each holder.

## Which models are scored

The client sends the validation predictions that a waiting upload needs, whichever model they belong to, and those of the newest model first.
It sends them once, to one node, and asks small questions meanwhile to learn whether that node still answers.

It used to send each pending model's own predictions, oldest first. Outside testing found three faults in that, and we found a fourth while mending them:

- After four runs offline, the generation's three scores went to models that had been replaced. The labels' mean error was 0.196, against 0.014 after three runs.
  Skipping those models is not enough, since an old run may keep a shard that no later one has. Scoring strictly from the newest down would leave the oldest
  with no score at all. So the newest goes first and the rest go in order, and those in between inherit.
- A model that was replaced within one process was never scored, so a successor with no predictions of its own had nothing to inherit.
- Predictions with a flipped bit were sent until the model was stale. And 267 kB took 97 s at 256 kbit/s, because a request with no answer is repeated at the other nodes.
  A time-out in proportion to the size would have to guess the link's speed: too short for a slower link, or minutes at a frozen node.
- A model that came too soon was offered again whenever the spool had run empty, which can be before every upload.

## Bugs on the way

- The first search skipped models whose uploads had all been replaced, as they could not be sent again. But their answers were
  then `superseded` for uploads that had counted. A test found it.
- A model made while older ones were being renumbered could end up below them, and lose to them. Found by reading; the
  test holds the request open in a proxy.
- The checksum was first made at sending, so it would have blessed whatever the disk returned. It is now made in `submit`.
- A model from a future generation first waited for it. After a restore of the cluster that could be days, and it
  would then have counted as fresh. It is now refused.

## Measured (my own figures)

`tests/test_satellite.py` runs a clinic behind 256 kbit/s, 600 ms and 0.5% loss. The clinic is killed every 5 s or so, the
leader as often, and the link goes down or silent every 7 s. Afterwards every version that each shard ever had must be one of
the spool's receipts, each of another model. It passed all of 13 runs with different seeds; the longest had 30 kills of the
clinic, 36 of the leader and 25 outages. (The first four started with 60 uploads and took 90 to 165 s, the rest with 32.
It has [60 again](changed-tests.md).) With a planted bug, a spool that renumbers its models at each start, one run failed on a shard's versions, and
another had not finished after 200 s.

With the client's node paused, 10 shards got their receipts in 1.1 to 1.3 s, against 0.06 s with none paused (14 trials,
leaders and followers; 1.3 s in two more where the leader was paused and the client was at another node).

## No request may use up the revisions

A revision may lie at most 2^28 above the site's highest, once it is past 2^52. Below 2^52 a site may choose any.

Outside testing sent one upload at revision 2^53-1, the last. No later model of that site could be numbered, so its name was finished. We weighed these by reasoning:

| Option | Why not, or why |
| --- | --- |
| A lower limit for frames than for the revisions that the cluster gives | The cluster cannot tell a frame with a given revision from one without, unless it looks at the site's state anyway. |
| Let an operator reset a site's revisions | An older revision could then replace a newer one, and one identity could count twice. |
| Limit every step | A client that uses timestamps would be refused at its first upload. |
| **Limit the steps in the upper half only** | Timestamps in microseconds stay in the lower half until the year 2112. Using up the upper half takes 2^24 requests, and the check costs an ordinary upload one comparison. |
