# The checker

## The problem

A run makes millions of calls, and any of them can end without an answer. The promises must be judged from what
the clients saw, in seconds, and with no false alarms: a checker that cries wolf is soon run with its rules off.

## Options

**A general linearizability checker** searches for an order of the calls that a model accepts. The search is
exponential in the calls that overlap, and here thousands do. We did not build it, so there is no figure.

**Rules over version numbers**, which we chose. A receipt names the version that it made, so the cluster has
already told us the order on each shard. What is left is to check that this order is one order, that it agrees
with real time, and that each list follows from it. That is a sort and a sweep for each shard, and shards are
independent but for the generation, which is first bounded from both sides at every moment.

An upload with no answer is never tried "both ways". If it counted and was live when a version was read, that list
shows it. Otherwise it can only excuse three things: a version number with no known cause, a refusal as
`superseded` or `conflict`, and an earlier receipt that left although it had not expired. Each rule asks whether
such an upload exists.

**The record holds no values.** They follow from the seed and the identity, and labels are kept as a hash. Lines
of lists are stored once for each shard, and a list is about a byte a line. Labels are recomputed by adding and
taking away the difference between one version read and the next. A class in which the clinics are trimmed is
worked out again from their uploads, since one clinic can move the bounds of all the others.

A record of the headline's size (1.5 million uploads, 150,000 versions read, lists of up to 634) is checked in
4.0 s on a 32-core machine that was busy with other work, and the process that made and checked it peaked at
890 MB: `go test ./test/lab/check -run '^$' -bench Headline -benchtime 1x`. That figure is our own.

## How we know that it works

The tests have a naive cluster written from the documents, with 39 bugs that can be planted one at a time. Each
must break the rule named for it. With none planted, 60 seeds of lost, late and repeated requests must raise
nothing. Four faults are also planted in the record of a real run. [torture.md](torture.md) has what it said of
real servers with a safeguard taken out.

When the rule came to trim the clinics (LIAR-4) and to fit an offset alone in a rare class (LIAR-5), this checker and
that of `crosscheck` were changed from docs/reference/consensus.md alone, and then run against a server that had neither change.
Of the torture seeds 1 to 15, 12 broke the rule on labels, and all 12 that have a validation set broke the rule on
calibrations. Three runs of `crosscheck local` (seeds 0, 1 and 3) each broke both. So the loads reach both parts of the rule as they are.
Against the server with both changes, the same runs broke nothing.

## Wrong guesses

- We first allowed `too_old`, for an upload that never counted, only if a revision at or above it had been
  forgotten. A real node gave it for revision 24 when 23 was forgotten and 26 was kept. The node was right: it
  cannot tell, and the upload was more than a horizon old. The rule now asks whether the upload would have been
  forgotten had it counted.
- We expected ordinary clients to show whether a cut-off node hangs. They leave it after a second, as they should,
  so the rule could never fire. The load now keeps asking each node directly.
- "A generation lasts at least its period" is checked as clients see it, which is stricter than the ledger's own
  clock: a tick that commits late must not be followed by one on time.

## What it cannot see

A payload that is lost and expires before anyone reads its shard; audit weights, as the load sends no audit
predictions; a restore from a backup. Whether a long wait was overload or a failed failover is left to
`logitx bench` and `logitx torture`, which know the faults.
