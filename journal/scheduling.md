# Scheduling: which site runs which shards

## The problem

A shard's predictions are 7 kB, but its images are about 3 MB, 94 s on a 256 kbit/s link, and a clinic's box needs
17 s or more to run them (the research notes). So what a scheduler spends is the images that clinics must fetch.
What it buys is coverage. The research notes found that who is on a shard matters more than how many: with one hospital,
ten contributors cost 0.006 AUROC against all 63, while ten drawn at random cost 0.021. Hence the goal for each shard:
a hospital and 10 sites from 3 regions, each with an upload within the staleness bound.

## The design

Each site has a *plan*, a set of as many shards as it says it can keep current. When it asks, every shard gets a worth
from the plans of the other sites that are present, and the site takes the best. Meeting any part of a goal is worth more
than staying put, and nothing else is, so a covered network moves nobody.

- **Vanishing.** A site stops counting once its newest model is past the bound, which is when its uploads expire.
  Reacting sooner would move images for every six-hour outage. A settled site is then sent to at most a sixteenth of its
  capacity in new shards a generation, so the work spreads. A returning site gets its old shards back.
- **Held shards.** A site that says what it holds is sent beyond that only as far as its capacity is larger. A box that
  cannot fetch is thus never given a shard that it cannot run; the price is that it cannot cover for others.
- **Order.** First the shards where the site's own upload is missing or oldest, then those with the fewest live uploads.
  A short shard is hurried for only about as many sites as it lacks, chosen by a hash, so returning sites do not all start on it.
- **The same advice from every node.** The plan is kept in the ledger, as opaque bytes (1 to 1.5 kB at 4,000 shards), and
  written only when it changes. If two nodes answer one site at once, the first plan to commit stands for both.

Not built: deriving all plans from the roster alone, by bounded-load rendezvous hashing, as the research notes suggest. It
needs no state, but each arrival or departure then moves other sites whether or not a shard is short, and it cannot
follow what a site already holds. "Random, drawn once" below is what plain hashing gives, without the bound on load.

## Compared with random and sequential assignment

`go run ./internal/lab/coverage` (under a minute) models 14 hospitals that can run 600 shards each and 620 clinics, two thirds with a capacity
of 150 shards at 17 s each and the rest 50 at 68 s, in 12 regions. 40% of clinics fetch at 256 kbit/s. A generation is 30 minutes, the bound is 16, and a
site works down its list until the generation's time is spent. It calls the real `internal/schedule`; there is no cluster in it.
The percentages are the shards that meet the goal. All figures are our own.

**Clinics come and go, about 250 away at any time**

| policy | hour 1 | hour 6 | hour 48 | hour 57 | hour 72 | hour 168 | fewest live, at the end | image MB a clinic | most starts on one shard |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sequential | 30.0% | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 87 | 10592 | 389 |
| random, drawn each time | 86.3% | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 66 | 9482 | 4 |
| random, drawn once | 54.2% | 87.7% | 88.8% | 88.8% | 89.0% | 88.8% | 4 | 351 | 5 |
| logitx | 69.1% | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 12 | 351 | 11 |

**250 sites, in whole regions, vanish for good at hour 48**

| policy | hour 1 | hour 6 | hour 48 | hour 57 | hour 72 | hour 168 | fewest live, at the end | image MB a clinic | most starts on one shard |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sequential | 30.0% | 100.0% | 100.0% | 51.0% | 55.2% | 86.7% | 7 | 10344 | 634 |
| random, drawn each time | 98.2% | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 81 | 9543 | 4 |
| random, drawn once | 85.5% | 89.4% | 89.4% | 56.6% | 56.6% | 56.6% | 2 | 351 | 4 |
| logitx | 99.9% | 100.0% | 100.0% | 98.0% | 100.0% | 100.0% | 10 | 351 | 10 |

- Our plans meet the goal for the least that any policy can fetch, one copy of each site's shards. Covering for 250 vanished sites added under 1 MB a clinic.
- **Roaming at random covers better**: five to eight times as many live uploads on the thinnest shard, and no dip when sites vanish,
  because an upload outlives the visit. It costs 27 times the images, most of the 12 GB set at every clinic, and the model gives it a disk that never fills.
  Where images are preloaded everywhere, a site gets the same effect by stating a larger capacity: it works oldest first.
- Hour 57 shows the price of waiting for the bound: 2% of shards were short just after the expiry.
- Sequential sites move in step, so the fast ones leave the same shards bare together, and all start on one shard.

## Cost

`go test ./internal/schedule -bench Ask`, on one core of a 32-core machine, at 4,000 shards: 0.1 ms for a request among 634 sites, and
0.9 ms among 20,000 sites with 1,250 shards each, most of it bringing the node's counts up to date, which a node does at most every 0.4 s at that size.
The first version sorted all 4,000 shards on every request and took 0.7 and 1.2 ms; a site with nothing new to say now sorts only those that could displace one of its own.
