# Showing the quality of the consensus, and naming faulty sites

The leader samples each site's uploads, and warns about a site whose uploads are much further from its peers' than its
validation predictions are from theirs. The ledger keeps the predictions, the warnings and the trend of the AUROC, so that
every node gives the same answer and none of it is lost with a node.

[docs/guides/quality.md](../docs/guides/quality.md) is the operator's guide. Every figure here was measured on a shared 32-core machine that was
heavily loaded by other work, unless it is marked as an earlier experiment.

## The problem

Outside testing showed that one hospital with its rows out of order could ruin the labels, and that nothing told the operator.
The [vote](consensus-rule.md) now limits the harm, but a faulty site must still be found before there are two.
The AUROC on the validation set cannot find it, because the fault is only in the uploads.

## What to compare

An earlier experiment, not repeated here, divided a site's distance from the median voice on the shards by the same distance
on the validation set, after calibration. Honest sites had 0.99 to 1.03, and shuffled rows 2.5 to 3.1. We kept the ratio, and changed three things.

**Pairs, not the median voice.** The median on a shard is of whoever has uploaded it so far, and that on the validation set is of
everyone. Their ratio would depend on the order of arrival and on the schedule. So a site is compared with each peer, on the
shard and on the validation set, and is given the lower median of those ratios. This costs contrast: shuffled rows give 1.7 to 2.3.
But any two peers will do, and a minority of bad peers cannot raise the figure.

**No calibration.** A site is told of its warnings, and may upload as often as it likes. If the threshold were in calibrated values, it could
search for its own calibration, which is fitted to the labels. Values are therefore standardised by the mean and spread of the site's own validation
predictions. In numpy, with calibration, honest sites had 0.96 to 1.05 and shuffled rows 1.6 to 2.3, so nothing was lost.
`TestWhatASiteIsToldDoesNotDependOnTheLabels` replaces the labels, and requires that every site is told exactly the same.
The two warnings that do need the labels go only to administrators.

**No alarm for a low ratio.** Sites train on the consensus of their shards, so they agree more there than on the validation set.
Among sites that were learning we saw ratios down to 0.74, and none above 1.06 in 770 comparisons of like with like.

## The thresholds

| warning | threshold | why |
| --- | --- | --- |
| `uploads_disagree` | a ratio over 1.2 in several uploads, or 1.3 in one; and five standard errors over 1.1 | Honest real models reach 1.07. The standard error protects small shards and validation sets |
| the same, in one class | 1.35 in several uploads, or 1.57 in one, and the same standard errors | One class of 14 out of order gives at most 1.11 over all classes |
| the same, when the predictions are not of the uploading model | 2.0 if the model inherits its score; otherwise the upload must also be unrelated to its peers | A learning clinic's old uploads reached 2.2 against its new predictions |
| `wild_values` | values 4 standard deviations from the peers', on 0.5% more than twice the share that the validation set shows, with odds of e^10 against chance | A fixed share would accuse any weak model beside strong ones |
| `far_from_others` | a correlation under 0.1, and well under a third of the peers' own | Real models have 0.6 to 0.85 with each other, and shuffled rows have 0 |
| `offset` | 1.2 logits between the prevalences that two hospitals imply, in the median class | The real models' mean logits differ by at most 0.5, and `pos_weight` adds about 2.7 |
| `no_skill` | a mean AUROC under 0.55 | The median real model has 0.70 |
| `too_good` | five times the odds of the third best other hospital, which is 0.93 beside 0.73 | A judgement, not a measurement: it leaves room for one hospital that is really much better |

A ratio is divided by that of the peers that agree best with each other, if theirs is above 1. A shard of harder items then accuses nobody.
A warning that has been given stands on half of the evidence, for as long as the upload that earned it is live.

## How well it works

Eight real chest X-ray models were the hospitals, with 2,000 validation items. Each case ran 48 times against the real rules and
the real inspector, in one process. Every run had another draw of the rows and another order of arrival, and 1, 2, 5 or 47 shards
of 500. The warnings were read five times a second from the first arrival on.

| case | faulty sites named | their ratio | sound sites named at any time |
| --- | --- | --- | --- |
| no fault | | | 0 |
| all, or half, shifted as by `pos_weight` | | | 0 |
| a hospital's rows are out of order | 48 of 48 | 1.7 to 2.3 | 0 |
| only in one class | 48 of 48 | | 0 |
| a hospital inverts its uploads | 48 of 48 | 10 to 15 | 0 |
| it uploads probabilities as logits | 48 of 48 | 5.1 to 7.7 | 0 |
| a clinic inverts its uploads | 48 of 48 | 10 to 16 | 0 |
| and knows the validation labels | 48 of 48 | 5.1 to 7.3 | 0 |
| that first hospital and an inverting clinic together | 96 of 96 | | 0 |
| a hospital plants a finding on 1% of items | **35 of 48** | | 0 |
| no validation set: no fault | | | 0 |
| rows out of order, or an inverting clinic | 96 of 96 | | 0 |
| three hospitals are shifted | 144 of 144 | | **92**, and 0 at the end |

One shard has only five planted values, which is too few to accuse anyone; a quarter of the runs had one shard. Without a validation set nothing says which
hospitals are the shifted ones, so while those are the majority of the arrivals the others are named. The sentence says only that they differ.
[real-predictions.md](real-predictions.md) has the same faults, and liars that are tuned against the warnings, through a running cluster.
With only two shards on a running cluster, in five orders of arrival, a shuffled hospital, a lying hospital and both kinds of lying clinic were named every time, and nobody else was.

With synthetic honest sites of seven shapes, from 20 items of one class to 500 of 14, none of 6,720 sites had a warning.

On six nodes in three zones, under `workloads/lanternway.toml` in another exchange, a lying clinic was named 0.6 to 1.4 s after it began to upload, and cleared
1.8 to 3.0 s after it began to upload again. When the leader was killed right after the lie, it took 2.3 s. None of the load's 634 sites had a warning.

## Warnings that tell the truth

Outside testing found the warnings silent where they should speak, and the reverse. Each row's result is from the real models, through a running cluster.

| what was wrong | the change | result |
| --- | --- | --- |
| A class at 0.51 raised no alarm, and the dashboard marked it just as it marked the noise in a class of nine cases. | `class_behind` allows for the cases and for the number of sites. The dashboard marks only what the coordinator warns of. | No warning in any of 14 classes, on 12 draws of the validation set with 32 honest sites. Beside one far better hospital, 10 classes had it. |
| Nothing showed that hospitals had yielded a class. | `class_yielded` | Given in three of the four classes that we made blind. The fourth, the rarest, had no warning. |
| Clinics that were right against the hospitals' shared error were all accused. | A site that is at odds with its peers is also compared with its own kind. | `groups_disagree`, and none of the 32 sites was named. |
| A clinic that lied only in a class from which the hospitals abstain had no peers there. | Other clinics are its peers in such a class. | Named in three classes of three. |
| A liar escaped by inheriting a score. | Its uploads are held to the thresholds of a scored model, and get `cannot_be_judged`. | The liar that had escaped was named in six runs of six. |
| A hospital that lacked a class got `offset`. | The median class counts, and not the mean. | Tested only with synthetic models. |

An independent reading found two more escapes, which are closed. A liar under an inherited score had one more model scored, so that its uploads passed for an honest site's old ones.
And hospitals that had yielded a class still counted as the peers by which clinics were judged in it. A liar whose lying model was scored itself can still escape in the first way, at the price of one of its three scores.

**An inheriting site gets a warning of its own kind,** because it may honestly have a worse model. Warning of every site that inherits would have been simpler, but a hospital that trains all the time nearly always does.
A site can also hide behind a later score, so uploads that are older than the scored model get the same warning at a ratio of 4; honest learners had reached 2.2.
In 140 runs of the learning study a sound site had `cannot_be_judged` for a while 7 times, never in a run with no fault.

**Most of a clinic's fellows must be at odds with the hospitals too.** Agreeing with them is not enough: fellows with no skill are as far from a liar as from an honest model, and so bear out anything.

**No kind of warning was removed.** We looked for one that only ever comes with another. `TestEachWarningHasACaseThatOnlyItCatches` has a case for each of the twelve kinds in which it is the only warning, and fails for a new kind that has none.

## Peers that inherit, and classes out of place

The fixes of [RULE-2](bugs/RULE-2-fault-beside-inherited-scores.md), [LIAR-2](bugs/LIAR-2-later-score-removes-a-warning.md) and [LIAR-8](bugs/LIAR-8-classes-in-the-wrong-order.md) judge more uploads strictly, so we counted false warnings in the learning study before and after.
Each arm ran once, with seed 1, the two releases side by side on five busy cores. A figure counts each kind of warning that each sound site had at any time.

| arm | before, at e81d01a | after, at 8509ba3 |
| --- | --- | --- |
| all sound | 0 | 0 |
| no validation set | 0 | 0 |
| 30% of clinics broken | 0 | 0 |
| only clinics see one disease | 0 | 1, and 0 at 5926363 |
| the same, and the hospitals answer it | 0 | 1, and 0 at 5926363 |
| hospitals have one model in eight scored, and the diseases drift | 36 | 14 |
| they have one in eight scored, and a scored hospital plants a finding | 43 | 12 |

The two single warnings were for a misplaced class in a clinic's first models, and the threshold was raised for them. The last two arms are new (`--parts inheriting`). Their hospitals learn fast under old scores, and are named for that by both releases.
The hospital that planted a finding there was not named at the end by either. The consensus's AUROC was 0.004 lower to 0.003 higher after than before, and two runs of one release differed by as much.

On the real models, `network.real_predictions` gave the same AUROCs at both e81d01a and 5926363 in all 28 cases, and named every liar that it had named.
Two early forms of the test for misplaced classes named sound hospitals beside broken or colluding ones. LIAR-8's file has both mends. After the second, the three cases of crude collusion were run again. One sound hospital had a passing warning beside three colluders, where runs of earlier releases had none and two.

## A lone clinic, planted findings and swaps

Commit f5a3647 added three tests, for what was left of [RULE-2](bugs/RULE-2-fault-beside-inherited-scores.md), [LIAR-2](bugs/LIAR-2-later-score-removes-a-warning.md) and [LIAR-8](bugs/LIAR-8-classes-in-the-wrong-order.md).
Each case ran 24 times against the real rules and the real inspector, in one process. Seven real models were the hospitals and the eighth the site, on eight shards of 500, and every run had another draw of the rows, the models and the classes.

| case | named at 1e9e935 | named at 2f6f1c3 |
| --- | --- | --- |
| the hospitals inherit their scores, and a lone clinic has one class out of order | 0 | 24 |
| the same, but the clinic is sound, and the hospitals have improved together | 0 | 0 |
| a clinic plants a finding on 1% of items, behind a second score | 0 | 24 |
| the same clinic is sound | 0 | 0 |
| a hospital has two classes swapped, in its predictions too | 11 | 22 |
| the same, with a model that keeps only 0.6 of its signal | 0 | 0 |
| either hospital is sound | 0 | 0 |

No other site was named in any of these runs. [real-predictions.md](real-predictions.md#the-same-cases-at-two-commits) has the comparison through a cluster, and [the learning study](learning-study.md#under-trimming-and-offsets) the sites that learn.

## Swaps in clinics

**This change was taken back.** In commit 08e622b, the test of differences was extended to clinics whose usual class fits the hospitals' by 0.75 in Fisher's z ([LIAR-8](bugs/LIAR-8-classes-in-the-wrong-order.md)).
The set-up is that of the last section, with the eighth model as a clinic. A figure is the number of runs of 24 in which it was named, before and after.

| the clinic | its whole signal | 0.9 of it | 0.6 of it |
| --- | --- | --- | --- |
| has two classes swapped, in its predictions too | 11, then 21 | 5, then 9 | 0, then 0 |
| swaps them only in its uploads, while the hospitals inherit | 21, then 23 | 20, then 22 | 21, then 21 |
| is sound, whether or not the hospitals inherit | 0, then 0 | 0, then 0 | 0, then 0 |

No other site was named. For sites that learn, we recorded the first eight models of the study's 40 learners with six seeds, beside a plain mean in place of a cluster, and replayed them to the real inspector.
The clinics went on, or stopped at their first or second model. These are the warnings that sound sites had at any time in 18 replays, and each count was the same before and after.

| the hospitals | clinics' warnings | hospitals' warnings |
| --- | --- | --- |
| are scored | 1 | 0 |
| inherit their first score | 1 | 174 |
| have no validation set | 3 | 0 |

Hospitals that learn fast under an old score are [named for that](#peers-that-inherit-and-classes-out-of-place), as before. In six runs of five ticks through a cluster, with the change, no site had a warning.
On single shards of 200, sound clinics with a fit of 0.8 or more reached 0.35 in the reverse of a difference, and those from 0.7 to 0.8 reached 0.58. The threshold there is 0.7. We chose the 0.75 on those same models.

An independent tester then had 100 sound clinics train logistic regression on a few hundred cases. With 8 features, 5 were named in one run where 3 had been, and with 4 features 61 where 48 had been. With 16 features or more, none was.
So the warnings as they stand also name sound clinics whose models have very few features.

## Swaps in clinics, the second attempt

**This was taken back,** since it named more sound clinics whose models are sparse. In commit fcec0c5, a clinic was given the test of differences if each of the two classes, once swapped back, fits the hospitals' and has nothing of their other classes in it (`belongsIn`; [LIAR-8](bugs/LIAR-8-classes-in-the-wrong-order.md)).
We made 26 kinds of network, each with five hospitals and 30 clinics: real models with all, 0.9 and 0.6 of their signal; the study's learners; and linear models, small neural networks and forests with 4 to 32 features and 3 to 14 classes.
The thresholds were chosen on seeds 1 to 12. There, the sound clinics that looked swapped and had no other warning had a remainder of 0.27 or more, and the limit is 0.2.

The figures are from 20 other seeds, with the real rules and the real inspector in one process. There were four shards of 500 items, or of 200 with every third seed, and a validation set with every second seed.
A third of the clinics had the fault. Each figure is the number of sites that were named, at commit 9715da8 and then with the change.

| models | sound sites, with no fault in the network | swaps that are in the predictions too | swaps in the uploads alone, while the hospitals inherit |
| --- | --- | --- | --- |
| real | 0, then 0, of 700 | 104, then 127, of 200 | 194, then 194, of 200 |
| real, with 0.9 of their signal | 0, then 0, of 700 | 47, then 116, of 200 | 191, then 191, of 200 |
| real, with 0.6 of it | 0, then 0, of 700 | 0, then 0, of 200 | 168, then 168, of 200 |
| the study's learners on X-rays | 10, then 10, of 1,400 | 75, then 82, of 400 | 346, then 347, of 400 |
| linear, with 32 features | 0, then 0, of 1,400 | 75, then 103, of 400 | 301, then 304, of 400 |
| linear, with 4 features and 14 classes | 387, then 388, of 1,400 | 349, then 350, of 400 | 399, then 399, of 400 |
| all 26 kinds | 602, then 600, of 18,200 | 2,683, then 2,824, of 5,200 | 4,837, then 4,841, of 5,200 |

Of the 26,000 sound sites beside the faulty ones, 620 and then 621 were named. The inspector picks shards at random, so two runs of one commit differ by a few sites. We therefore also logged each time that the new test gave
a sound clinic more evidence than the old ones did, in the networks with no fault. It did so in one comparison, with 0.42 of the threshold, which is too little even for a closer look. The sound sites that are named are mostly those of [LIAR-11](bugs/LIAR-11-sound-clinics-with-few-features.md).

## Where the predictions live

| option | why not |
| --- | --- |
| in the site's profile | Every new plan or model would write 28 kB again |
| in the leader's memory | A new leader could judge nobody until every site had been scored again |
| in the payload store | It would spare the log, but payloads belong to shards: zones, repair, losses, quotas and backups would all need a second kind |
| **in a row of their own, carried by the score's command** | Chosen. Snapshots, backups and the state's hash then cover them like any other row |

At 634 sites that is 18 MB of state, which makes a pass of the hash about 35 s longer. The log carries the same 18 MB in each generation, which is 10 kB/s at 30 minutes.
At 20,000 sites it would be 560 MB, so clinics beyond the first 32 MiB keep 4 kB each, and the total is 110 MB. These sizes are arithmetic; we did not run 20,000 sites.

## What it costs

The upload path gains one comparison and one store, which remember a site's latest shards. All else runs beside it, within a fixed
budget of 2,000 payloads a second. A look at a sound site takes 0.4 ms, and the AUROCs of 634 sites take 12 ms.
These are shares of a node's processor time, from `logitx bench --profile`:

| | lanternway, first version | lanternway, now | headline, now |
| --- | --- | --- | --- |
| remembering the latest shards, on every node | | 0.02% | |
| decoding commands, on every node's applying goroutine | 3.6 to 4.2% | 0.3 to 0.4% | |
| summarising a scored model, on the node that takes it | 0.6 to 0.7% | 0.6 to 0.8% | no validation set |
| the looks, on the leader only | 5.5% | 4.3% | 5.0% |
| the looks, as a share of all three nodes | 1.9% | 1.5% | 1.7% |

The looks take about a tenth of one core. The headline run sustained its 25,000 uploads a second, with a p99 of 165 ms. The lanternway runs were offered as many, but counted
18,000 to 20,000 a second on a machine whose load average was about 100. We have no run without the inspector to compare them with.

## Wrong guesses

- **That JSON would do for the predictions.** Decoding it took a tenth of the time of the one goroutine that applies the log. They are now binary, in the log and on disk.
- **That one ratio over all classes was enough.** It found 2 of 48 hospitals with one class out of order.
- **That three peers were enough for a first look.** Two shifted or broken peers of three hid a third, and 35 of 144 shifted hospitals went unnamed. A first look that leaves a doubt now takes seven.
- **That a correlation under a third of the peers' means a fault.** The demo once named an honest clinic in its first seconds. We did not catch that again, but other first
  models had a correlation of 0.28, and a test with one at 0.2 was named in the same words. The limit of 0.1 comes from that.
