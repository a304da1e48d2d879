# The spool, and revision numbers that survive a restored box

**The problem.** The cluster counts an identity (site, shard, revision) once. That is half of "exactly once". The other
half is on the clinic's box, which must never give one upload two identities, nor two uploads one, although it makes
models with no connection, is killed at any moment, and is sometimes re-imaged or put back to last month's disk.

## The spool

SQLite with a synced write-ahead log: one sync in each `submit` (seen with strace; power was not really cut). Files in a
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

## Revisions

These options were reasoned through, not built.

| | a wiped box makes a model offline | a box is restored with a backlog that had since been sent |
| --- | --- | --- |
| a counter | `conflict` or `superseded`: new work is lost | right |
| the wall clock | right, unless the box has no clock of its own, as small ARM boards do not | right |
| a counter, moved above the cluster's at first contact | right | counted twice, and replaces newer work |
| the same, but first look for its digests under other revisions | a retrained model with the same values is taken for an old one | right, for uploads x revisions lookups |
| **the same, with a random tag in the number** | right | right, for one small request a revision |

A revision is `count * 1,000,000 + tag`. The tag is drawn when the model is made; the count is fixed, on disk, just before
the first send. If the cluster is already at or past it and the model comes from an earlier run, the client asks for the
receipts of each revision that has this tag, up to the cluster's highest. If one has any, that is the model. If none
has, it is new work, and gets the next count. A box that is in step with the cluster asks nothing more.

What remains:

- A model in the image that was never sent, because a later one replaced it, looks exactly like new work. It is sent as
  the newest if it is not stale. I chose that over losing new work.
- The search covers the model's own number and the last 100,000, so a site that makes more models than that within the
  staleness bound could count one twice after a restore. It was 256 at first, which a busy site can reach, and a test with 300
  then counted a model twice. The price is a request for every model that the site ever made, if a re-imaged box has a backlog
  from an earlier run. That has not been timed on a slow link; a route that searched by tag would avoid it.
- One time in a million, a wiped box draws the tag of an earlier model, and its uploads are refused.

## Bugs on the way

- The search skipped models whose uploads had all been replaced, as they could not be sent again. But their answers were
  then `superseded` for uploads that had counted. A test found it.
- A model made while older ones were being renumbered could end up below them, and lose to them. Found by reading; the
  test holds the search open in a proxy.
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
