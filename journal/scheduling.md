# Scheduling: which site runs which shards

Each site is advised a fixed set of shards, which changes only where that brings a shard nearer its goal. The goal is eight hospitals,
or an even spread of them where their capacity falls short, and ten sites from three regions.

## The problem

A shard's predictions are 7 kB, but its images are about 3 MB, 94 s on a 256 kbit/s link, and a clinic's box needs
17 s or more to run them (the research notes). So what a scheduler spends is the images that clinics must fetch.
What it buys is coverage. The research notes found that who is on a shard matters more than how many: with one hospital,
ten contributors cost 0.006 AUROC against all 63, while ten drawn at random cost 0.021. Hence the first goal for each shard:
a hospital and 10 sites from 3 regions, each with an upload within the staleness bound. The vote later raised it to [eight hospitals](#eight-hospitals).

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

`go run ./test/lab/coverage` (a few minutes) models 14 hospitals that can run 600 shards each and 620 clinics, two thirds with a capacity
of 150 shards at 17 s each and the rest 50 at 68 s, in 12 regions. 40% of clinics fetch at 256 kbit/s. A generation is 30 minutes, the bound is 16, and a
site works down its list until the generation's time is spent. It calls the real `internal/consensus/schedule`; there is no cluster in it.
The percentages are the shards that meet the first goal. All figures are our own.

**Clinics come and go, about 250 away at any time**

| policy | hour 1 | hour 6 | hour 48 | hour 57 | hour 72 | hour 168 | fewest live, at the end | image MB a clinic | most starts on one shard |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sequential | 30.0% | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 87 | 10592 | 389 |
| random, drawn each time | 86.3% | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 66 | 9482 | 4 |
| random, drawn once | 54.2% | 87.7% | 88.8% | 88.8% | 89.0% | 88.8% | 4 | 351 | 5 |
| logitx | 69.4% | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 12 | 351 | 11 |

**250 sites, in whole regions, vanish for good at hour 48**

| policy | hour 1 | hour 6 | hour 48 | hour 57 | hour 72 | hour 168 | fewest live, at the end | image MB a clinic | most starts on one shard |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| sequential | 30.0% | 100.0% | 100.0% | 51.0% | 55.2% | 86.7% | 7 | 10344 | 634 |
| random, drawn each time | 98.2% | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% | 81 | 9543 | 4 |
| random, drawn once | 85.5% | 89.4% | 89.4% | 56.6% | 56.6% | 56.6% | 2 | 351 | 4 |
| logitx | 99.9% | 100.0% | 100.0% | 98.0% | 100.0% | 100.0% | 10 | 351 | 9 |

- Our plans meet the goal for the least that any policy can fetch, one copy of each site's shards. Covering for 250 vanished sites added under 1 MB a clinic.
- **Roaming at random covers better**: five to eight times as many live uploads on the thinnest shard, and no dip when sites vanish,
  because an upload outlives the visit. It costs 27 times the images, most of the 12 GB set at every clinic, and the model gives it a disk that never fills.
  Where images are preloaded everywhere, a site gets the same effect by stating a larger capacity: it works oldest first.
- Hour 57 shows the price of waiting for the bound: 2% of shards were short just after the expiry.
- Sequential sites move in step, so the fast ones leave the same shards bare together, and all start on one shard.

## Eight hospitals

In [the consensus rule](consensus-rule.md) each hospital is a voice, and when this was written the clinics always shared one, so a shard needed two hospitals for there to be a vote
at all. Earlier experiments, which we did not repeat, found that a careful liar costs twice as much or more with four hospitals on a shard as with eight.
A hospital that states no capacity already got every shard. One with a limited capacity was moved only to a shard that had no hospital.

Now each hospital that a shard lacks, up to eight, outweighs every other consideration. A hospital therefore moves to a short shard that has
at least two hospitals fewer than one of its own, and nobody moves once every shard has eight.

The same command prints this comparison. Four of the 14 hospitals vanish at hour 48, and the figures are for hour 72; hour 168 is the same to within a shard in 500.
Each cell gives the old advice, and then the new.

| a hospital's capacity | hospitals on a shard | shards with 3 voices | shards with 8 hospitals | image MB a hospital |
| --- | --- | --- | --- | --- |
| 600 | 1 to 3; 1 to 2 | 45.2%; 50.0% | 0%; 0% | 1,803; 1,842 |
| 1,200 | 2 to 4; 3 | 100%; 100% | 0%; 0% | 3,600; 3,742 |
| 2,300 | 5 to 7; 5 to 6 | 100%; 100% | 0%; 0% | 6,900; 6,931 |
| 3,200 | 7 to 9; 8 | 100%; 100% | 82.4%; 100% | 9,600; 9,750 |
| 4,000 | 10; 10 | 100%; 100% | 100%; 100% | 12,000; 12,000 |

- Every new row is the best that the capacity allows, for at most 4% more images at a hospital. Clinics fetch 351 MB in every case.
- We expected a larger gain. The old advice already broke ties by the number of hospitals, so its first plans were nearly even: before any hospital
  vanished, the two differ only at a capacity of 600, where 99.7% of shards had three voices and now all do. The change matters after departures.
- No advice makes up for capacity. Eight hospitals on 4,000 shards take 32,000 in all, which is why the operator is warned.
- The first version made hospitals fetch when others *returned*, since whoever asked first filled the thin shards (15 fetches on 400 shards in the test).
  A hospital now leaves a shard to another that has its images and can move there. A return then costs no image, though hospitals go back to their old shards.
- Not built: moving hospitals to even out shards that already have eight, and sending them to the classes that a shard lacks.

### Warning of too few voices

`internal/node/census` counts voices with the blend's own code, so abstentions and sitting out count as they do in the vote. Keeping the counts up to date
in the ledger would have added work to every upload, so they are taken when somebody asks. With all 634 sites on all 4,000 shards and 14 classes,
a count takes 114 ms (`go test ./internal/node/census -bench Census`, on a shared 32-core machine). That is far too long to hold up the ledger, so it is taken
in stretches of 0.2 ms, and its result is shared for 2.5 s, or for 25 s by the status and the metrics. A request for the status that finds no recent count waits for one.

## Cost

`go test ./internal/consensus/schedule -bench Ask`, on one core of a 32-core machine, at 4,000 shards: 0.1 ms for a request among 634 sites, and
0.9 ms among 20,000 sites with 1,250 shards each, most of it bringing the node's counts up to date, which a node does at most every 0.4 s at that size.
The first version sorted all 4,000 shards on every request and took 0.7 and 1.2 ms; a site with nothing new to say now sorts only those that could displace one of its own.
