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

## What remains
- A deletion must take every slot out of the state's hash and end the use of its payload, in one command. That still grows with the slots, and is shared among the processors.
- So does a generation in which most uploads expire: see [state-at-national-size.md](state-at-national-size.md).
- The table has no audit command. A report of the audit already limits its mutes to 32,768 visits of shards, which here is eight times `site mute`.
