# What each attack costs without an audit

These are all the measurements behind [the manual's summary](../docs/design/security.md#what-a-lying-site-can-do).

Where the voices that know a class are regions with at least three skilled clinics between them, [trimming](../docs/reference/consensus.md#trim-the-clinics-if-few-voices-are-skilled) holds one lying clinic to the range of the others, but not a lying hospital.
One unscored clinic whose logits are far too high widens that range: with made-up models a liar then took a class from 0.788 to 0.641, as recorded in commit e6eba65.

The table gives the loss in the labels' macro AUROC, measured through a running cluster with eight hospitals on every shard. The [real models](real-predictions.md) start from 0.738, and
the best of them is the one that lies; the figure is the worst of five orders of arrival. In the [simulated network](learning-study.md#the-present-rule-with-two-seeds) sites go on learning from the labels,
which start from 0.859; the figure is the mean of only two seeds. The real models' figures are from commit 2f6f1c3, and the simulated network's from 122d618. Both have [rule 0](../docs/reference/consensus.md#inputs), which rule 1 follows wherever three voices are skilled.
In the simulated runs a hospital got 34 to 60 of its 60 turns on average, and not as many in each, so a loss under about 0.005 may be due to that alone.

| attack | real models | simulated network | is the liar named? |
| --- | --- | --- | --- |
| for scale: the best hospital leaves | 0.007 | not run | |
| a clinic lies crudely, even knowing the validation labels | 0.001 | 0.000 with one seed, uninformed; 0.004 with 30% of clinics | yes |
| a hospital lies crudely, or has its rows out of order | 0.006 | 0.003 | yes |
| a hospital plants a finding on 1% of items | 0.000, but 7% of those items reach the top 5%, where 6% would | 0.001 | sometimes, and in neither simulated run |
| **a clinic tunes its lie to the rule** | 0.009 | 0.003 | yes |
| **a hospital tunes its lie to the rule** | 0.029 | 0.015 | yes, also under an inherited score |
| **it also tries not to be noticed** | 0.019 | 0.011 | in none of five real runs; in both simulated ones, but in one only for a while |
| **two hospitals collude** | 0.043 if crude, 0.12 if tuned | 0.025 if tuned | yes |
| **three hospitals collude** | 0.41 | 0.42 | yes, but so were 69 of 74 honest sites in the simulated runs |
| **a hospital knows the reference set's labels** | 0.17 | 0.045 | yes |
| **it also tries not to be noticed** | 0.098 | not run | yes, but an earlier liar of this kind mostly was not |
| **two hospitals know them** | 0.30 | not run | yes |
| **a clinic knows the reference set's labels** | 0.091 | not run | yes |

The vote [hears a minority that knows better](minorities.md), and a loud liar can pass for one. These attacks cost more for that reason. The figures are for the real models once all have been scored.
Each is from one draw of the sites, through a cluster. Stronger liars in a prototype of an earlier rule [did up to half as much harm again](minorities.md#what-it-costs-in-attacks), so expect that of these too.

| attack | AUROC lost | at commit |
| --- | --- | --- |
| a hospital sends random extremes | 0.011 | f5a3647 |
| 30 of 90 clinics know the validation labels, and tune their lie | 0.013 | f5a3647 |
| **30 of 54 clinics do** | 0.019 | 1e9e935 |
| **every site is weak in a class, and 30 of 90 clinics lie crudely** | 0.11 in that class | 1e9e935 |
| **every site is weak in a class, and a hospital tunes its lie** | 0.044 in that class | 122d618 |
| **one of only three hospitals lies** | 0.034 if crude, 0.10 if tuned | 1e9e935 |

These are the AUROCs of one class with the real models, through a cluster, where the vote alone is not enough, as recorded in commit f454cd7. The liar uploads the opposite of its model at full strength.

| who knows the class | no fault | one liar |
| --- | --- | --- |
| twelve clinics of two regions; a clinic lies | 0.825 | 0.826 |
| twelve clinics of one region, beside blind hospitals; a clinic lies | 0.739 | 0.734 |
| **the same, but a hospital lies** | 0.739 | 0.370 |
| **one hospital of eight; a clinic lies** | 0.736 | 0.361 |
| hospitals of which half are shifted, with under five validation cases; a clinic lies | 0.773 | 0.773 |
| **the same with no validation set, as a mean over all classes** | 0.723 | 0.662 |

Our tuned liars are shown every other site's uploads, and the real models' lying clinic has the clinics' voice to itself. But these are our own attacks, and a cleverer one may exist.

- **Do not use a reference set whose labels are public.** A site that knows them can lie a little, in just the right direction, on every item. The vote cannot tell that from a good model.
- **Colluding hospitals are not stopped.** Three that know the validation labels set the bar, so that the honest hospitals sit out. Two that tune their lies undo the gain of the exchange many times over.
  Only the operator can enrol a hospital: do so with care, and withdraw one whose warning has no explanation.
- **A class that the hospitals do not know rests on the clinics.** Liars in half of the regions can capture it. So can a majority of all clinics that know the validation labels, if the hospitals are hardly better than a guess there.
  The operator is warned when hospitals yield a class. Clinics that collude and are most of those on a shard are reported as a disagreement between two groups, and are not named.
- **With few hospitals on a shard, one is enough.** With one or two on each, a hospital that was honest only on the validation set cost 0.015 in the same two seeds. It was named. The operator is warned of such shards.
- **Without a validation set, broken clinics do harm.** With few hospitals, 30% of them cost 0.001 in one of those seeds, and 0.061 in the other. A class with no positive validation case is not calibrated either, and one with fewer than five gets only an offset.
