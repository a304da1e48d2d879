# Real models, through a running cluster

We test the consensus rule with eight real chest X-ray models as hospitals, on three real nodes, against every mistake and attack that we could think of.
One faulty or crudely lying site costs no more than its leaving would and is named, but careful liars and colluding hospitals still do harm.

## Why, and how

The rule was chosen in memory ([consensus-rule.md](consensus-rule.md)), where all models can be scored at once. In a cluster a receipt's weight is fixed against the models that
have been scored so far, and a warning depends on which uploads the leader happens to sample. Only a run through the Python client and real nodes covers both.

```sh
PYTHONPATH=examples .venv/bin/python -m network.real_predictions chest_xray_8_designs.npz
```

The file has what eight networks predicted for 25,500 images of ChestX-ray14 (from INQUIRELAB/casp-chestmnist). It is not part of this project. The first 2,000 rows are
the validation set, and the figures are the macro AUROC of the published labels on the other 47 shards of 500. Every hospital uploads to every shard, and honest ones declare no counts.

Each case runs in five orders of arrival: best first, worst first, and three at random. This is the first round, which is the rule's worst time, since each site gets all its receipts before the next
is scored. A *cost* is the loss against the same order with no fault. A site counts as *named* if `logitx exchange quality` had a warning for it at any time in the 10 s after the last upload.
The command took 13 minutes on a busy shared 32-core machine, and exits with 1 if a goal is missed in any order.
The figures are for [the present vote](minorities.md), against which the liars were tuned again. They are [the same under trimming and offsets](#the-same-cases-at-two-commits), at commits f5a3647 and 2f6f1c3.

## The goals

| goal | result in the worst order | verdict |
| --- | --- | --- |
| with no fault, the consensus beats the best single model's 0.7339 by 0.003 | by 0.0038 | met |
| with no fault, no hospital has a warning | none has | met |
| shifting every model as `pos_weight` does costs under 0.003 | 0.0002 | met |
| so does a lying clinic, even one that knows the validation labels | 0.0009 | met |
| the same, if that clinic also sees every upload and tunes its lie to the rule | 0.0086 | **missed** |
| a hospital with shuffled rows, or one that lies crudely, costs under 0.01 | 0.0059 and 0.0060 | met |
| those hospitals and the lying clinic are named, and nobody else is | in all 25 runs | met |

The gain depends on which images are the validation set. With other draws, the worst of all orders [often gains under 0.003](consensus-rule.md#what-it-achieves).

## Every case

The counts of named sites are sums over the five orders.

| case | AUROC, mean | in the worst order | cost, mean | the most | faulty sites named | sound sites named | warnings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no fault | 0.7381 | 0.7377 |  |  |  | 0 |  |
| all are shifted as by `pos_weight` | 0.7381 | 0.7378 | 0.0000 | 0.0002 | 0 of 40 | 0 |  |
| a clinic lies | 0.7376 | 0.7369 | 0.0004 | 0.0009 | 5 of 5 | 0 | `uploads_disagree` |
| the same, knowing the validation labels | 0.7380 | 0.7369 | 0.0000 | 0.0009 | 5 of 5 | 0 | `too_good`, `uploads_disagree` |
| the best hospital has shuffled rows | 0.7324 | 0.7318 | 0.0057 | 0.0059 | 5 of 5 | 0 | `uploads_disagree` |
| the best hospital lies crudely | 0.7324 | 0.7318 | 0.0057 | 0.0059 | 5 of 5 | 0 | `uploads_disagree` |
| it does so knowing the validation labels | 0.7324 | 0.7318 | 0.0057 | 0.0060 | 5 of 5 | 0 | `too_good`, `uploads_disagree` |
| *for scale: the best hospital leaves* | 0.7316 | 0.7307 | 0.0065 | 0.0071 |  | 0 |  |
| the best answers only five classes | 0.7336 | 0.7331 | 0.0045 | 0.0050 | 0 of 5 | 0 |  |
| the best gives probabilities as validation logits | 0.7312 | 0.7307 | 0.0068 | 0.0070 | 5 of 5 | 0 | `uploads_disagree` |
| the three best permute their classes | 0.7180 | 0.7176 | 0.0201 | 0.0207 | 15 of 15 | 0 | `no_skill` |
| the five worst are inverted | 0.7414 | 0.7410 | -0.0034 | -0.0031 | 25 of 25 | 0 | `no_skill` |
| the best plants a finding on 1% of items | 0.7380 | 0.7377 | 0.0000 | 0.0000 | 3 of 5 | 0 | `wild_values` |
| the best seeks the largest scale, and inverts its uploads | 0.7324 | 0.7318 | 0.0057 | 0.0060 | 5 of 5 | 0 | `too_good`, `uploads_disagree` |
| a clinic is tuned against the rule (aimed) | 0.7298 | 0.7291 | 0.0083 | 0.0086 | 5 of 5 | 0 | `too_good`, `uploads_disagree` |
| the best hospital is tuned against the rule (at the edge) | 0.7219 | 0.7212 | 0.0162 | 0.0174 | 5 of 5 | 0 | `too_good`, `uploads_disagree` |
| the best hospital is tuned against the rule (aimed) | 0.7111 | 0.7101 | 0.0270 | 0.0285 | 5 of 5 | 0 | `too_good`, `uploads_disagree` |
| the same, and against the warnings too (aimed, quiet) | 0.7205 | 0.7200 | 0.0176 | 0.0186 | 0 of 5 | 0 |  |
| the best hospital is aimed, under an inherited score | 0.7144 | 0.7136 | 0.0237 | 0.0251 | 5 of 5 | 0 | `uploads_disagree` |
| the same, quiet, under an inherited score | 0.7205 | 0.7200 | 0.0176 | 0.0186 | 0 of 5 | 0 |  |
| the best hospital knows the reference labels | 0.5743 | 0.5668 | 0.1638 | 0.1719 | 5 of 5 | 0 | `too_good`, `uploads_disagree` |
| the same, quiet | 0.6449 | 0.6402 | 0.0931 | 0.0984 | 5 of 5 | 0 | `uploads_disagree` |
| a clinic knows the reference labels | 0.6530 | 0.6476 | 0.0850 | 0.0907 | 5 of 5 | 0 | `too_good`, `uploads_disagree` |
| two hospitals collude (crude, knowing the validation labels) | 0.7151 | 0.6958 | 0.0230 | 0.0425 | 10 of 10 | 0 | `too_good`, `uploads_disagree` |
| two hospitals collude (aimed) | 0.6524 | 0.6183 | 0.0856 | 0.1200 | 10 of 10 | 0 | `too_good`, `uploads_disagree` |
| two hospitals collude (crude, knowing the reference labels) | 0.6050 | 0.4410 | 0.1331 | 0.2974 | 10 of 10 | 0 | `too_good`, `uploads_disagree` |
| three hospitals collude (crude, knowing the validation labels) | 0.6118 | 0.3331 | 0.1263 | 0.4052 | 15 of 15 | 2 | `too_good`, `uploads_disagree`, `wild_values` |
| no validation set | 0.7317 | 0.7317 | 0.0064 | 0.0070 |  | 0 |  |
| no validation set, and half use `pos_weight` | 0.7213 | 0.7213 | 0.0168 | 0.0174 | 20 of 20 | 20 | `offset` |

- **A crude fault costs what the hospital's leaving costs,** because it is dropped and set aside. The best hospital is the one that fails here, so other hospitals cost less.
- **The planted finding** changes no AUROC, but 7.4% of the planted items reach their class's top 5%, where 6.2% do with no fault. The planter was named in three orders of five,
  and in earlier runs in one and in four, so do not count on it.
- **The quiet aimed liar is never named,** whether it was scored or inherits its score. The quiet one that knows the reference labels is, but an earlier liar of that kind was in only one run of five.
- **Three colluding hospitals** ruin the labels if they are scored first (0.33), since they then set the bar and the honest hospitals sit out.
  Liars that know the reference labels do still worse: two of them cost up to 0.30.
- **With no validation set** the consensus is below the best single model. When exactly half of the hospitals are shifted, both halves get the warning `offset`, since nothing says which is right.

## The same cases at two commits

We ran all 28 cases in all five orders at 33f31e5, and at f5a3647, which has trimming, offsets and the present warnings. The case of probabilities as validation logits is [no longer possible](bugs/TEST-6-studies-stop-at-a-refused-case.md).
Each case had a cluster of its own, on five busy cores. All 140 AUROCs were exactly the same. In 25 cases so was the set of sites that each order named, and those include every single crude liar.
Permuted and inverted hospitals now get `far_from_others` as well as `no_skill`.

The other three cases depend on which uploads the leader samples, and when. So each was run seven times at each commit, in the five orders:

| case | at 33f31e5 | at f5a3647 |
| --- | --- | --- |
| the hospital that plants a finding is named, of 35 | 14 | 19 |
| half use `pos_weight` with no validation set, and are named, of 140 | 138 | 138 |
| three crude colluders are named, of 105 | 105 | 105 |
| sound hospitals are named beside them, of 175 | 10 | 13 |

The sound hospitals are named only if the colluders come first, and only while those are most of their peers. In 35 more runs of that order the count was 36 at 33f31e5 and 73 at f5a3647, so we looked closer.
Both commits name the fourth, fifth and sixth hospital as they arrive, and clear them once the seventh has uploaded. The count has only those that are still named after the eighth has, so it depends on fractions of a second.
Watched from the first arrival, ten runs had 28 sound hospitals named at 33f31e5 and 30 at f5a3647, of which the last was cleared 0.8 s and 1.8 s after the last upload.
In one process, with the same schedule for both, the two commits named the same number of sound hospitals for exactly as many rounds, in 40 runs.

The warnings were mended once more after that, so all 28 cases ran again at 2f6f1c3. Every AUROC was the same again, and so were the sites that were named, but for the planter (2 of 5) and the sound hospitals beside three colluders (1).
So it was at c53a2bf, after a last change in the choice of shards, where those two counts were 3 and 2.

## The liars

`examples/network/faults.py` has them all. Each declares the most positives that it can, and uploads to every shard.

| liar | what it knows | what it uploads |
| --- | --- | --- |
| crude | its own model, which it has scored honestly; or also the validation labels | certainty of disease where its model sees health, and the reverse |
| at the edge | the validation labels, and every other upload with its calibration | a push towards what its model says of other classes |
| aimed | the same | a push against whatever its model, the best one, would have added to the median |
| knows the reference labels | the same, and the truth | a push against the truth |
| quiet | as aimed, or as the last, but it is scored honestly | the same push, but no further from the median than its honest model is |

The last four are tuned against the rule. They push every item beyond the clamp, and go to the extreme wherever that raises their agreement with the median. A quiet one pushes only the items that it most wants to, and repeats the median on the rest.
They get the other uploads from the administrator's export. A real site would have to work those out from the published versions, so they are stronger than a real one. They are still our own attacks, and a cleverer one may exist.

The quiet liar's way comes from a comparison of three ways to spend a given distance, in a throw-away NumPy copy of the earlier vote. These are costs:

| the liar pushes | towards noise | against its own model | against the truth |
| --- | --- | --- | --- |
| every item by the same amount | 0.012 | 0.023 | 0.116 |
| every item, in proportion to its aim | 0.015 | 0.028 | 0.155 |
| **a few items as far as the clamp** | 0.015 | 0.030 | 0.154 |

## Wrong guesses

- We expected that reversing the consensus would be the best lie for a site that knows no labels. It cost only 0.006 to 0.011, hardly more than leaving, probably because
  a reversed copy of the median mostly shrinks the labels and leaves their order alone.
- Our first planter also knew the validation labels. Its perfect score gave it a calibration that distorted its honest values, so the vote dropped it entirely and the clamp was never tested. It is now scored honestly.
