# Work under the state's lock

## The problem
REC-101. An independent check saw no receipt for 3 to 5 s at each node while `logitx revocations` ran, which the guide's timer does every minute, and while an exchange was deleted.
It took 634 sites on 4,000 shards with lapsed scores, as nightly training leaves them. A command, or a read under the lock, holds up the receipts of every exchange.

The list searched all shards once for each lapsed score, and its budget for a stretch did not count those searches. A deletion made the same records inside its command, and used only their mutes.

## What changed
- One pass over the shards serves all of a site's lapsed scores.
- A stretch of the list is charged for every kind of search, so it has eight such sites.
- A deletion searches only for sites that have had a mute, on all processors.
- Sets of uploads are built in the order of the shards, with no map and no sort.

None of this changes a result, so it holds at every level. An index of each site's slots would remove the searches. It was not built, because it costs memory and time with every upload.

## Measurements
Milliseconds for which the lock is held, at 634 sites that are each live on 4,000 shards (2.5 million slots), with two classes.
Each figure is one run, on four cores that other tests were using too.

```sh
go test ./internal/exchange -run XXX -bench UnderTheLock -benchtime 1x -v
```

| work | before | after |
| --- | --- | --- |
| describe the exchange | 0.0 | 0.0 |
| the notes of `status` | 0.5 | 0.5 |
| the metrics | 0.1 | 0.1 |
| `site list` | 1.1 | 1.1 |
| `exchange quality` | 3.4 | 3.2 |
| a site's status | 1.8 | 1.7 |
| a list of revocations, longest stretch | 3173.2 | 10.2 |
| a step of the clock that ends a generation | 5.7 | 7.6 |
| a score | 0.1 | 0.1 |
| `site add` | 0.1 | 0.1 |
| `site revoke` | 1.2 | 1.1 |
| `site rotate` | 1.0 | 1.0 |
| `site cap` | 1.0 | 0.9 |
| `site quota` | 1.0 | 0.9 |
| `site set --kind` | 11.4 | 8.7 |
| `site mute` | 11.0 | 9.4 |
| `site mute --undo` | 4.0 | 3.4 |
| `site withdraw` | 10.0 | 8.7 |
| `site withdraw --erase` | 10.6 | 8.5 |
| `exchange set --participation` | 1.1 | 0.9 |
| `exchange set --horizon` | 1.1 | 0.8 |
| `exchange set --shards` | 1.2 | 1.0 |
| `exchange replace-validation` | 12.6 | 10.5 |
| `exchange set --add-class` | 23.7 | 21.2 |
| a list of revocations with every site muted, longest stretch | 86.5 | 15.5 |
| `exchange quality` with every site muted | 2.8 | 2.3 |
| `exchange delete` with every site muted | 5918.3 | 858.6 |
| `exchange delete` | 3709.9 | 464.5 |

## At 32,000 sites
On fifteen machines, `status` held the lock for 5% of the time and a census for 7% while it ran. A scrape of the metrics took half a second.

| work | what it did | what it does |
| --- | --- | --- |
| `status`, and the metrics | Each tested every site four or five times, under one to three holds. | One pass gathers `Totals`, and lets go after each 1,024 sites. |
| questions about hospitals or mutes | They visited every site. Each site asks one as it starts. | A bit for each site says which to visit. |
| the census | It counted under the lock. A scrape waited 0.4 s for a count that takes seconds. | It copies under the lock, which was a third of its time, and counts outside. A caller gets the last count at once if that took too long. |
| the leader's choice of uploads to inspect, five times a second | It made a task for every site that was due, which held the lock 8% of the time on one node with 32,000. | It keeps only the 408 that a round can reach. |
| a change of one site, or its joining | It tested every scored site, to recount the judges. | It tests those whose losses have changed. |
| a generation's end, and the end and the forgetting of a bucket of the archive | One processor tested or saved every site. | The processors share that. |

Sharing had [shown no gain](ordinary-day.md#the-status-holds-the-lock) for `status`, where the other processors have work. During a command they mostly wait for it.
We did not cache the totals. One pass is cheap enough, and a status then never lags behind an act.

These are milliseconds, with 2.6 million slots and eight scores for each site. Each is one run, on five cores that other tests were using too. The first column already has the other changes.

```sh
go test ./internal/exchange -run XXX -bench UnderTheLock -benchtime 1x -v -lock-sites 32000
```

| work | before the last two changes | after |
| --- | --- | --- |
| the totals, all stretches together | 12.7 | 12.8 |
| the longest of those stretches | 0.4 | 0.5 |
| the notes that are made of them | 0.8 | 0.9 |
| a step of the clock that ends a generation | 55 | 26 |
| the end of a bucket | 424 | 86 |
| forgetting a bucket | not timed | 90 |
| `site revoke`, `rotate`, `cap` and `quota` | 43 to 54 | 5 |
| `site mute` and `withdraw` | 51 to 58 | 6 to 11 |
| the first `site set --kind` | 312 | 99 |
| `exchange set --participation`, `--horizon` and `--shards` | 45 to 50 | 15 to 17 |
| a list of revocations, longest stretch | 33 | 34 |
| `exchange replace-validation` | 452 | 497 |
| `exchange set --add-class` | 695 | 436 |

## What remains
- A new validation set or class saves every site on one processor, which takes half a second at 32,000.
- A bucket's end and the forgetting of another can fall in one step, four times in each receipt retention. Most of their time is the hashing of whole profiles, which the saved checksum needs.
- A deletion must take every slot out of the state's hash and end the use of its payload, in one command. That still grows with the slots, and is shared among the processors.
- An expiry [no longer does](expiry-behind-the-step.md).
- The table has no audit command. A report of the audit already limits its mutes to 32,768 visits of shards, which here is eight times `site mute`.
