# Hearing a minority that is right

The vote now drops a voice for not moving with the median, and no longer for being far from it; and in a class that the hospitals do not know, the clinics vote by region.
A class that only clinics or two hospitals know is then published nearly as well as they know it, at the price of 0.0006 AUROC with no fault and of dearer attacks.

[docs/reference/consensus.md](../docs/reference/consensus.md) is the rule. [consensus-rule.md](consensus-rule.md) has the vote that came before, and the calibration, which has not changed.

## The problem

Outside testing gave eight hospitals no skill in one class, beside 24 clinics that had 0.78 AUROC there. The published class had 0.49, exactly as with no clinics.
A voice that knows more is far from the median, just as a liar is, so the vote dropped it. And since all clinics were one voice, a single crude clinic could ruin a class from
which the hospitals abstained. Those are earlier experiments, which we did not repeat.

## The three changes

1. **Agreement replaces distance.** A better model moves with the median, only further; a shuffled or reversed one does not. Distance is left to the clamp, which is narrowed from 8 to 5.
2. **Pools are chosen for each class of each version,** from the list itself. Before, the coordinator counted the exchange's hospitals, whether or not they answered the class.
3. **A blind hospital yields.** Without this the clinics' ranking is heard, but the probabilities stay nearly flat.

They were chosen with a NumPy prototype. These ideas lost there, in earlier experiments that we did not repeat. The figure in brackets is the earlier vote's.

| idea | why it lost |
| --- | --- |
| Never drop a voice of very high quality. | A crude liar that knows the validation labels, among three hospitals, gives 0.647 (0.714). |
| Weight the medians by quality. | Two such liars give 0.317 (0.731). |
| Drop nobody, and only clamp. | A crude hospital gives 0.708 (0.733). |
| Let the operator trust a site. | A trusted liar gives 0.487 (0.733). |

## What it achieves

```sh
PYTHONPATH=examples .venv/bin/python -m network.minorities chest_xray_8_designs.npz
```

This runs eight real chest X-ray models, and clinics that are blurred copies of them, through three real nodes. Each class takes its turn as the one that is amiss, and the figure is the mean
AUROC of those turns. In the *first round* each site uploads before the next is scored, the hospitals first. *Settled* is after all have uploaded a second time.
The goal for the first four rows is to be within 0.04 of the experts alone.

| case | the experts alone | first round | settled | the earlier vote, in NumPy |
| --- | --- | --- | --- | --- |
| hospitals at chance, 24 good clinics | 0.729 | **0.679** | 0.709 | 0.515 |
| two expert hospitals, six at chance | 0.741 | 0.732 | 0.730 | 0.561 |
| only 5 clinics on a shard answer, one crude | 0.720 | 0.717 | 0.718 | 0.545 |
| only 24 clinics answer, one crude | 0.730 | 0.727 | 0.728 | 0.692 |
| hospitals weak, 24 good clinics | 0.729 | 0.701 | 0.718 | 0.645 |

The last column is an earlier experiment, with another draw of the clinics. The command gave the same figures under trimming and offsets, at commit 1e9e935.

**Beside blind hospitals the first round misses the goal, by 0.01.** A receipt's numbers are fixed when it is issued, and a hospital cannot yield before five clinics have been scored.
Each shard mends when its hospitals upload it again, which for a working hospital is its next model.

**With no fault the consensus is slightly worse than it was.** Eight hospitals give 0.7381 where they gave 0.7386, as a mean over five orders of arrival, and 0.7387 once settled. The aim was no worse at all.
The best single model has 0.7339.

## What it costs in attacks

We sent the prototype's own casts through the cluster. In all 21 that have no tuned liar and concern every class at once, each of the 329,000 published labels equalled the prototype's.
The tuned liars are [ours](real-predictions.md#the-liars), which must really pass the vote, where the prototype assumed that they do. These are thousandths of AUROC lost, once settled,
with eight hospitals and 24 weak clinics unless the row says otherwise. *Informed* liars know the validation labels.

| attack | the earlier vote, in NumPy | this vote, in NumPy | this vote, through the cluster |
| --- | --- | --- | --- |
| the best hospital is shuffled, or crude | 6 | 5 | 5 |
| it sends random extremes | 6 | 11 | 11 |
| it is tuned | 21 | 22 | 23 |
| it is informed and tuned | 23 | 24 | 25 |
| it also knows the reference labels | 126 | 144 | 144 |
| the two best are informed and crude | 16 | 16 | 16 |
| the two best are informed and tuned | 74 | 88 | 72 |
| one clinic is informed and tuned | 6 | 8 | 8 |
| 30 of 90 clinics are informed and tuned | 11 | 12 | 12 |
| 30 of 54 clinics are informed and tuned | 11 | 28 | 18 |
| everybody is weak in the class, and 30 of 90 clinics are crude | 13 | 95 | 95 |
| everybody is weak in the class, and a hospital is tuned | 47 | 61 | 34 |
| one of only three hospitals is crude | 29 | 33 | 33 |
| one of only three hospitals is tuned | 118 | 137 | 97 |

Where our liars do less harm than the prototype's, that shows only that they are weaker, so [security.md](../docs/design/security.md) says to expect the higher figure.
The cost of the 30 crude clinics in a weak class depends on how the weak sites are drawn. Six draws in NumPy gave 75 to 103, and the draw in `network.minorities` gives 110, in NumPy and through the cluster alike.

Under trimming and offsets, at commit 1e9e935, `network.minorities` gave 19 for the 30 of 54 clinics, 110 for the weak class, and 34 and 101 for the three hospitals.
At f5a3647, random extremes cost 11 through the cluster, and 30 of 90 tuned clinics 13. At 122d618 a tuned hospital in a class in which everybody is weak cost 44, from 0.627 to 0.583, with the draw that `network.minorities` now has. The other rows were not run again.

These are the AUROCs of one class beside a crude liar, through a cluster, as recorded in commit f454cd7.

| who knows the class | no fault | one liar | before trimming and offsets |
| --- | --- | --- | --- |
| twelve clinics of two regions; a clinic lies | 0.825 | 0.826 | 0.514 |
| twelve clinics of one region, beside blind hospitals; a clinic lies | 0.739 | 0.734 | 0.445 |
| **the same, but a hospital lies** | 0.739 | 0.370 | 0.374 |
| **one hospital of eight; a clinic lies** | 0.736 | 0.361 | 0.361 |
| hospitals of which half are shifted, with under five validation cases; a clinic lies | 0.773 | 0.773 | 0.515 |
| **the same with no validation set, as a mean over all classes** | 0.723 | 0.662 | 0.662 |

**The prototype did not try two hospitals that know the reference labels, and upload their opposite.** They cost 0.13 on average over five orders, and 0.30 when they are scored first.
In memory the same attack went from 0.022 to 0.073 when settled, and from 0.080 to 0.31 in that order. We think that two such liars bend a weak median far enough to agree with it, but did not check.

Without a validation set, half of eight hospitals shifted as by `pos_weight` cost 0.010, where they cost 0.009. With five of the eight on each shard they cost 0.066, where they cost 0.084.
Those two are from `go test ./test/lab/attacks -run Real -predictions FILE`.

## How it is built

**A clinic belongs to two voices,** that of its region and that of all clinics, and each voice sums only the classes in which it votes. Keeping only the regions' sums and adding them up would be simpler.
But the usual shard has no split class, and would then hold twelve sets of sums in place of one. We did not build that. The price is paid where only some classes are split: each clinic's payload is read twice there,
and the clinics' sums start again whenever the set of split classes changes.

`BenchmarkRead` ran once for each vote, on one core of a busy shared machine. With 14 hospitals and 20 clinics a read from nothing took 135 µs where it took 196 µs, and with AVX2 alone 221 µs where it took 225.
Shapes with no vote, whose code did not change, moved by up to 40% between the runs, so this shows only that the vote is no slower.

**A score visits no other site.** The bar used to be worked out over all sites whenever a class had fewer than three scored hospitals. In outside testing, 1,000 of 20,000 sites that returned together held up another exchange for 5.7 s.
The clinics' median would have made every score that dear. Each class now has a count for each distinct loss, and a score moves its site from one count to another.
Its test takes all other sites away while a score is applied.

## What stays unsolved

- An error that the hospitals share, and that the validation set lacks, stays in the labels. The operator [is told](quality.md#warnings-that-tell-the-truth) that the two groups disagree.
- In a class in which everybody is weak, a loud liar looks like an expert.
- A minority is heard only as far as the clamp. One hospital with 0.891 among seven ordinary ones gives 0.796.
