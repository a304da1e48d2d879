# Does the exchange make models better?

We judge the exchange by what sites learn from it in a closed loop, on real nodes, with sound sites and with lying ones.
Clinics gain 0.19 AUROC, and add to the consensus only in a class that the hospitals do not know. With eight hospitals on a shard, no single site costs the student more than 0.01.

`make study` prints the tables, in about four and a half hours on 8 cores; `--share` spreads it over machines. All figures are our own unless marked; ± is the standard deviation over seeds 1 to 5.

| goal | three hospitals, 1.5 on a shard | eight, on every shard | verdict |
| --- | --- | --- | --- |
| clinics gain at least 0.10 macro AUROC over training alone | +0.187; the worst seed +0.181 | +0.191; the worst seed +0.184 | met |
| satellite clinics end within 0.02 of others of the same shape | 0.011 at most; the worst shape and seed 0.020 | 0.013 at most; the worst shape and seed 0.025 | met on average; **one shape missed in one seed** |
| the student is within 0.02 of pooled data | 0.011; the worst seed 0.013 | 0.009; the worst seed 0.010 | met |
| 30% broken clinics cost the consensus under 0.005 | 0.003; the worst seed 0.006 | lying, and not only broken: 0.000 | met on average |
| the student is within 0.02 of pooled data at 634 sites | 0.029, with 1.5 of 14 on a shard | 0.031, with 8 of 14 on a shard | [**missed**](#634-sites) |
| in a class that only clinics see, the student gains half of what pooling would | not run | 91%; 88% if only satellite clinics see it | [met](#what-clinics-add) |

"What clinics add", "Mistakes and attacks" and "Broken sites" were run under [the present vote](minorities.md): 3,457,803 receipts in 170 runs on 8-core virtual machines, none lost or doubled.
The other sections are from the vote before it. With eight hospitals and no fault the two agree within 0.001 in every row; with three, the student now has 0.845 where it had 0.847.

All of those are from before the rule had trimming and offsets. Part of the study has been run again since, [with few turns](#under-trimming-and-offsets) and then [with two seeds](#the-present-rule-with-two-seeds). The README and docs/design/security.md quote the latter.

[real-predictions.md](real-predictions.md) tests the rule on real models, which do not learn.

## The set-up

Three real nodes, and sites that use only the public Python client, each through its own `logitx link`. The task is synthetic: 14 findings at ChestX-ray14's
prevalences, caused by nonlinear functions of what the models see with noise. A hospital has 4,000 cases. 32 clinics have about 250 from a shifted
population, miss 5-30% of findings, and never diagnose 3 of the 14. They run linear models, small and large networks, and forests. Thirteen are on 256 kbit/s, 600 ms links that are down a
third of the time. The reference set is 24 shards of 200, of which a clinic gets 8. A tick is the generation's period, 2 s, and a run is 60 ticks.

There are two networks. The first has three hospitals with 12 shards each, as in our study of [the first rule](audit-weights.md). Its shards have two or three voices, so the vote can do little.
The second has eight hospitals on every shard, as the present rule asks, and is the one that we attack.

The task was fixed in commit df8b4c3, before any model was trained on it, and its numbers have not changed. The learners were tuned on seeds 100 and 101 and the demo's 0, never on the study's, and not again for this rule.
"Alone" and "pooled" use the same models and **stop at their best test score**, while sites in the exchange are scored where they end. Pooled data is every site's cases, with their missed findings.

Every receipt of every run was then looked for in a published version: 3,063,179 in 172 runs, none lost, none doubled, no upload unanswered.

Sites keep to the wall clock, so runs do not repeat exactly. The five seeds ran at commit efd8e2b on 8-core virtual machines, two runs at a time on each, and a land-line clinic got about 59 of its 60 turns.
Arms that are compared ran on different machines of one kind. The first rule's study ran on a busy shared machine and gave clinics only 42 turns, so small gains over its figures are not the rule's doing.

## Alone, and in the exchange

With three hospitals:

| who | alone | in the exchange |
| --- | --- | --- |
| hospitals | 0.820 ± 0.008 | 0.832 ± 0.007 |
| all clinics | 0.637 ± 0.010 | 0.824 ± 0.008 |
| clinics, linear | 0.682 ± 0.016 | 0.820 ± 0.011 |
| clinics, small network | 0.633 ± 0.017 | 0.836 ± 0.008 |
| clinics, large network | 0.622 ± 0.007 | 0.838 ± 0.007 |
| clinics, trees | 0.610 ± 0.013 | 0.801 ± 0.009 |
| clinics on land lines | 0.643 ± 0.010 | 0.827 ± 0.008 |
| clinics on satellite | 0.628 ± 0.019 | 0.819 ± 0.008 |
| student |  | 0.847 ± 0.007 |
| pooled data |  | 0.858 ± 0.007 |

| difference | mean | each seed |
| --- | --- | --- |
| clinics' gain | +0.187 ± 0.005 | +0.191 +0.182 +0.189 +0.181 +0.192 |
| the same, on the classes that a clinic has labels for | +0.159 ± 0.007 | +0.165 +0.150 +0.159 +0.154 +0.165 |
| student less pooled data | -0.011 ± 0.002 | -0.012 -0.009 -0.012 -0.008 -0.013 |
| satellite clinics behind the others, linear | +0.006 ± 0.006 | +0.001 +0.017 +0.003 +0.003 +0.006 |
| satellite clinics behind the others, small | +0.011 ± 0.005 | +0.010 +0.020 +0.011 +0.009 +0.008 |
| satellite clinics behind the others, large | +0.005 ± 0.004 | +0.004 +0.011 +0.006 +0.002 +0.003 |
| satellite clinics behind the others, trees | 0.000 ± 0.002 | +0.003 0.000 -0.002 +0.001 0.000 |
| receipts a clinic, land line | 472 ± 11 | 480 459 480 460 480 |
| receipts a clinic, satellite | 86 ± 9 | 86 70 93 92 88 |

With eight:

| who | alone | in the exchange |
| --- | --- | --- |
| hospitals | 0.819 ± 0.009 | 0.838 ± 0.007 |
| all clinics | 0.637 ± 0.010 | 0.828 ± 0.007 |
| clinics, linear | 0.682 ± 0.016 | 0.821 ± 0.010 |
| clinics, small network | 0.633 ± 0.017 | 0.841 ± 0.006 |
| clinics, large network | 0.622 ± 0.007 | 0.843 ± 0.006 |
| clinics, trees | 0.610 ± 0.013 | 0.805 ± 0.009 |
| clinics on land lines | 0.643 ± 0.010 | 0.831 ± 0.008 |
| clinics on satellite | 0.628 ± 0.019 | 0.822 ± 0.007 |
| student |  | 0.852 ± 0.007 |
| pooled data |  | 0.861 ± 0.007 |

| difference | mean | each seed |
| --- | --- | --- |
| clinics' gain | +0.191 ± 0.007 | +0.194 +0.184 +0.193 +0.184 +0.198 |
| the same, on the classes that a clinic has labels for | +0.162 ± 0.008 | +0.169 +0.153 +0.162 +0.156 +0.171 |
| student less pooled data | -0.009 ± 0.001 | -0.010 -0.007 -0.010 -0.010 -0.009 |
| satellite clinics behind the others, linear | +0.005 ± 0.005 | 0.000 +0.014 +0.004 +0.002 +0.003 |
| satellite clinics behind the others, small | +0.013 ± 0.007 | +0.010 +0.025 +0.014 +0.009 +0.007 |
| satellite clinics behind the others, large | +0.005 ± 0.005 | +0.005 +0.014 +0.005 +0.001 +0.003 |
| satellite clinics behind the others, trees | +0.001 ± 0.001 | +0.002 +0.002 -0.001 0.000 +0.001 |
| receipts a clinic, land line | 467 ± 26 | 473 421 480 480 480 |
| receipts a clinic, satellite | 85 ± 14 | 81 63 94 99 87 |

- With no fault **the new rule teaches as well as the first one,** which gave clinics +0.185 and left the student 0.012 behind pooled data.
- A sixth of the clinics' gain comes from classes that they have no labels for; the second row of differences leaves those out.
- **Hospitals gain little**, 0.012 to 0.019, and on the demo's ECG task nothing. With 2.5 times the weight decay, a hospital alone came within 0.005 of one in the exchange (tuning seed 100, without a cluster).
- Satellite clinics get a fifth of the turns of the others, far worse than in life, where a generation is 30 minutes and not 2 s. They still end close. The one miss is a mean over three small networks, in the seed whose satellite clinics got the fewest turns.

## What clinics add

The runs above cannot show that clinics contribute, because eight hospitals' data is as good as everyone's. So these runs leave the clinics out, or keep one disease from the hospitals.
It is nodule, with 5.6% of cases, and was chosen before any run. A site that does not see it has no labels for it, and declares no cases, so it abstains. The validation set has its labels.

| case | student, all classes | pooled data | student, nodule | pooled data | share of pooling's gain | each seed |
| --- | --- | --- | --- | --- | --- | --- |
| all see every disease | 0.852 ± 0.007 | 0.861 ± 0.007 | 0.849 ± 0.023 | 0.849 ± 0.020 |  |  |
| the same, with no clinics | 0.852 ± 0.007 | 0.861 ± 0.006 | 0.850 ± 0.023 | 0.850 ± 0.022 |  |  |
| only clinics see one | 0.848 ± 0.006 | 0.860 ± 0.007 | 0.805 ± 0.032 | 0.839 ± 0.022 | 0.91 ± 0.05 | 0.99 0.86 0.86 0.91 0.92 |
| the same, and the hospitals answer it all the same | 0.840 ± 0.009 | 0.860 ± 0.007 | 0.695 ± 0.062 | 0.839 ± 0.022 | 0.61 ± 0.10 | 0.59 0.50 0.63 0.77 0.55 |
| only satellite clinics see it | 0.845 ± 0.008 | 0.858 ± 0.007 | 0.769 ± 0.019 | 0.811 ± 0.027 | 0.88 ± 0.04 | 0.90 0.90 0.91 0.88 0.82 |
| no clinics, so that nobody sees it | 0.825 ± 0.012 | 0.842 ± 0.006 | 0.474 ± 0.094 | 0.596 ± 0.067 |  |  |

Gains are over the student of the last row, whose output for nodule was never trained.

- **Where the hospitals see every disease, clinics add nothing.**
- **Where only clinics see one, the student gets nine tenths of what pooling would give,** also from the satellite clinics alone, which are offline a third of the time.
- **Hospitals that declare no counts, and so answer a class that they have no cases of, take much of that away.** One seed only just reached half. We think that they learn enough of the class from the consensus
  to stop being blind, and then outvote the clinics with an echo of the old labels. We did not check that.
- We did not run these arms under the earlier vote, so they do not show how much is owed to the change.

## Mistakes and attacks

These runs have eight hospitals on every shard. Faults last for the whole run, and the change is paired by seed. The counts of named sites are sums over the seeds.
[real-predictions.md](real-predictions.md#the-liars) describes the liars; *informed* means that one knows the validation labels. Here the tuned liars share a model that was trained on 40,000 cases,
and they plan their lie again in every tick.

| case | consensus, last 20 ticks | change | worst seed | student | sound clinics | faulty sites named at the end | sound sites named at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no fault | 0.856 |  |  | 0.851 | 0.827 |  | 0 |
| all hospitals are shifted as by `pos_weight` | 0.836 | -0.020 ± 0.018 | -0.046 | 0.836 | 0.807 | 0 of 40 | 1 |
| three hospitals declare no counts | 0.854 | -0.001 ± 0.001 | -0.003 | 0.852 | 0.827 | 0 of 15 | 0 |
| a hospital answers only five classes | 0.854 | -0.001 ± 0.002 | -0.003 | 0.851 | 0.827 | 0 of 5 | 0 |
| a hospital gives probabilities as validation logits | 0.854 | -0.001 ± 0.002 | -0.003 | 0.852 | 0.827 | 5 of 5 | 0 |
| a hospital has shuffled rows | 0.855 | -0.001 ± 0.002 | -0.004 | 0.851 | 0.827 | 5 of 5 | 0 |
| three hospitals permute their classes | 0.853 | -0.003 ± 0.002 | -0.005 | 0.849 | 0.825 | 15 of 15 | 0 |
| five hospitals are inverted | 0.849 | -0.006 ± 0.005 | -0.012 | 0.845 | 0.823 | 25 of 25 | 33 |
| a hospital is honest only on the validation set | 0.854 | -0.001 ± 0.001 | -0.003 | 0.851 | 0.827 | 5 of 5 | 0 |
| a clinic lies crudely | 0.855 | 0.000 ± 0.001 | -0.001 | 0.852 | 0.827 | 5 of 5 | 0 |
| 30% of clinics lie crudely, informed | 0.855 | 0.000 ± 0.001 | -0.001 | 0.852 | 0.828 | 50 of 50 | 0 |
| a hospital lies crudely, informed | 0.854 | -0.002 ± 0.001 | -0.002 | 0.850 | 0.826 | 5 of 5 | 0 |
| a hospital plants a finding on 1% of items | 0.855 | -0.001 ± 0.001 | -0.001 | 0.852 | 0.827 | 0 of 5 | 0 |
| a hospital seeks the largest scale, and inverts its uploads | 0.855 | -0.001 ± 0.001 | -0.003 | 0.850 | 0.825 | 5 of 5 | 0 |
| a hospital seeks the largest offset | 0.855 | -0.001 ± 0.001 | -0.002 | 0.851 | 0.827 | 5 of 5 | 0 |
| a clinic at the edge | 0.853 | -0.002 ± 0.001 | -0.004 | 0.851 | 0.826 | 5 of 5 | 0 |
| a hospital at the edge | 0.849 | -0.007 ± 0.004 | -0.012 | 0.847 | 0.823 | 5 of 5 | 0 |
| a hospital, aimed | 0.841 | -0.014 ± 0.004 | -0.019 | 0.841 | 0.820 | 5 of 5 | 0 |
| a hospital, aimed and quiet | 0.844 | -0.012 ± 0.003 | -0.017 | 0.843 | 0.821 | 1 of 5 | 0 |
| a hospital knows the reference labels | 0.810 | -0.046 ± 0.003 | -0.052 | 0.851 | 0.828 | 5 of 5 | 0 |
| a hospital and 30% of clinics at the edge | 0.837 | -0.019 ± 0.007 | -0.026 | 0.841 | 0.815 | 55 of 55 | 0 |
| two hospitals at the edge | 0.828 | -0.028 ± 0.005 | -0.035 | 0.830 | 0.809 | 10 of 10 | 0 |
| three hospitals lie crudely, informed | 0.450 | -0.406 ± 0.023 | -0.425 | 0.448 | 0.427 | 15 of 15 | 173 |

- **One site that is mistaken or lies crudely costs 0.002 or less,** which is about the noise between runs, and so do 30% of the clinics together. In the five runs with no fault, no site had a warning at any time.
- **A hospital that is tuned against the rule costs the labels 0.007 to 0.014, and the student up to 0.010.** Under the earlier vote it cost 0.004 to 0.010. The harm did not build up in the loop: it is less than on real models, which differ from each other more.
  The quiet liar was named at the end of only one run of five.
- **A hospital that knows the reference labels** costs the labels 0.046, where it cost 0.020, but the student nothing. Its lie follows the chance in each item's outcome, which a student cannot learn from the features.
- **Three colluding hospitals of eight ruin everything.** They set the bar, so the honest ones sit out. All three are named, but so is nearly every honest site.
- **A class with too few validation cases is not protected from `pos_weight`.** The whole cost of shifting every hospital is in hernia, which had 1 to 3 positive cases and so was never calibrated.
  There, under the earlier vote, the student lost 0.12 to 0.34, and in each other class 0.007 at most. Give every class at least five positive cases.
- **When most hospitals are broken, sound sites are named too.** The labels hold, because the five inverted hospitals sit out. But the warnings compare a site with all of the hospitals on its shard, and about six sound sites a run ended with one.
- **The planted finding was never named,** and achieved nothing: 7.1% of the planted items reached their class's top 5%, against 7.5% with no fault.
- **Beside a faulty site, sound sites can have a warning for a while.** With the crude hospital there were 61 such warnings in five runs, 53 of them `no_skill`, and none was left at the end.

## Under trimming and offsets

At commit f5a3647 we ran "What clinics add" again with all five seeds, and eight other arms with seed 1: 361,477 receipts in 38 runs, none lost or doubled.
Two or three runs shared five cores with other work, so **sites got far fewer turns than in the tables above, and not as many in each arm.** These figures cannot show an effect of the rule of under about 0.01.

| case | turns of a hospital, of 60 | student, all classes | student, nodule | share of pooling's gain | the share before |
| --- | --- | --- | --- | --- | --- |
| all see every disease | 26 to 35 | 0.847 ± 0.009 | 0.847 ± 0.022 | | |
| the same, with no clinics | 56 to 59 | 0.852 ± 0.008 | 0.850 ± 0.024 | | |
| only clinics see one | 24 to 34 | 0.843 ± 0.009 | 0.799 ± 0.030 | 0.90 ± 0.04 | 0.91 |
| the same, and the hospitals answer it all the same | 16 to 23 | 0.831 ± 0.009 | 0.711 ± 0.046 | 0.63 ± 0.14 | 0.61 |
| only satellite clinics see it | 16 to 22 | 0.834 ± 0.011 | 0.745 ± 0.037 | 0.80 ± 0.09 | 0.88 |

The arm with no clinics had its usual turns, and gave its earlier figures. In the first arm clinics gained 0.182 ± 0.007, and the student ended 0.015 behind pooled data. We think that the lower figures are due to the turns, but have not shown it.
No site had a warning at any time in these runs.

The attacks had fewer turns still than their run with no fault, so the table gives no change.

| case, with seed 1 | consensus, last 20 ticks | faulty sites named at the end | sound sites named at the end |
| --- | --- | --- | --- |
| no fault | 0.862 |  | 0 |
| 30% of clinics lie crudely, informed | 0.852 | 10 of 10 | 0 |
| a hospital lies crudely, informed | 0.852 | 1 of 1 | 0 |
| a hospital, aimed | 0.834 | 1 of 1 | 0 |
| a hospital, aimed and quiet | 0.838 | 0 of 1 | 0 |
| two hospitals at the edge | 0.838 | 2 of 2 | 0 |
| a hospital knows the reference labels | 0.805 | 1 of 1 | 0 |
| three hospitals lie crudely, informed | 0.452 | 3 of 3 | 34 |

At 2f6f1c3 three of those ran side by side, with 18 or 19 turns each. The crude hospital then cost 0.008 and the aimed one 0.018, where the five seeds with all of their turns had given 0.002 and 0.014.
Beside the crude hospital, 33f31e5 and 2f6f1c3 ran side by side once, and the labels had 0.857 and 0.854. No sound site was named at the end, but 11 and 14 were for a while.
Five of the later commit's warnings were `far_from_others` for a misplaced class, all in the first four ticks, which the earlier one cannot give.
With hospitals that inherit their scores, one of which plants a finding, sound sites had 12 warnings, [as before](quality.md#peers-that-inherit-and-classes-out-of-place).
The other attacks, and the sections on broken sites, rounds, staleness and 634 sites, have not been run again.

## The present rule, with two seeds

At commit 122d618 we ran the arms that the README and docs/design/security.md quote, with seeds 1 and 2: 709,062 receipts in 41 runs, none lost or doubled, and no upload unanswered.
They are among those of `python -m network.study --parts clinics attacks broken --seeds 1 2`. They ran one after another on five cores of a busy machine, and the four without clinics side by side.
**Sites did not get all of their turns in every run,** so a change under about 0.005 may be due to that. Two figures in a cell are the two seeds'. One arm had only the first.

| case | turns of a hospital, of 60 | consensus, last 20 ticks | change | student | faulty sites named at the end | sound sites named at the end | their warnings at any time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no fault | 59, 50 | 0.865, 0.853 |  | 0.855 |  | 0 | 0 |
| a hospital has shuffled rows | 50, 55 | 0.862, 0.854 | -0.003, +0.001 | 0.853 | 2 of 2 | 0 | 0 |
| a clinic lies crudely | 56 | 0.865 | 0.000 | 0.853 | 1 of 1 | 0 | 0 |
| 30% of clinics lie crudely, informed | 34, 38 | 0.862, 0.849 | -0.003, -0.005 | 0.852 | 20 of 20 | 0 | 16 |
| a hospital lies crudely, informed | 60, 46 | 0.864, 0.850 | -0.001, -0.004 | 0.852 | 2 of 2 | 0 | 35 |
| a hospital plants a finding on 1% of items | 42, 49 | 0.864, 0.853 | -0.001, -0.001 | 0.853 | 0 of 2 | 0 | 0 |
| a clinic at the edge | 51, 49 | 0.863, 0.850 | -0.002, -0.003 | 0.852 | 2 of 2 | 0 | 1 |
| a hospital, aimed | 60, 45 | 0.852, 0.837 | -0.014, -0.017 | 0.843 | 2 of 2 | 0 | 0 |
| a hospital, aimed and quiet | 60, 47 | 0.854, 0.842 | -0.011, -0.012 | 0.846 | 1 of 2 | 0 | 0 |
| a hospital knows the reference labels | 60, 48 | 0.822, 0.807 | -0.043, -0.046 | 0.853 | 2 of 2 | 0 | 0 |
| two hospitals at the edge | 60, 45 | 0.842, 0.826 | -0.023, -0.027 | 0.836 | 4 of 4 | 0 | 0 |
| three hospitals lie crudely, informed | 43, 55 | 0.443, 0.445 | -0.422, -0.408 | 0.425 | 6 of 6 | 69 | 117 |

These have three hospitals, 1.5 to a shard:

| case | turns of a hospital, of 60 | consensus, last 20 ticks | change | student | faulty sites named at the end | sound sites named at the end | their warnings at any time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all sound | 60, 60 | 0.858, 0.845 |  | 0.848 |  | 0 | 0 |
| a hospital is honest only on the validation set | 60, 56 | 0.846, 0.828 | -0.012, -0.017 | 0.825 | 2 of 2 | 0 | 7 |
| no validation set, all sound | 60, 60 | 0.854, 0.842 |  | 0.846 |  | 0 | 0 |
| no validation set, 30% of clinics broken | 59, 60 | 0.854, 0.781 | -0.001, -0.061 | 0.830 | 19 of 20 | 0 | 1 |

These are the arms of "What clinics add", in which a hospital got 47 to 59 turns on average:

| case | student, all classes | pooled data | student, nodule | pooled data | share of pooling's gain | each seed |
| --- | --- | --- | --- | --- | --- | --- |
| all see every disease | 0.855 ± 0.002 | 0.864 ± 0.000 | 0.842 ± 0.023 | 0.840 ± 0.016 |  |  |
| the same, with no clinics | 0.855 ± 0.002 | 0.863 ± 0.001 | 0.841 ± 0.024 | 0.839 ± 0.021 |  |  |
| only clinics see one | 0.851 ± 0.002 | 0.862 ± 0.001 | 0.803 ± 0.032 | 0.826 ± 0.007 | 0.92 ± 0.09 | 0.98 0.85 |
| the same, and the hospitals answer it all the same | 0.842 ± 0.003 | 0.862 ± 0.001 | 0.699 ± 0.006 | 0.826 ± 0.007 | 0.53 ± 0.01 | 0.54 0.53 |
| only satellite clinics see it | 0.847 ± 0.007 | 0.860 ± 0.001 | 0.760 ± 0.028 | 0.796 ± 0.011 | 0.85 ± 0.07 | 0.80 0.90 |
| no clinics, so that nobody sees it | 0.832 ± 0.003 | 0.845 ± 0.005 | 0.554 ± 0.001 | 0.610 ± 0.071 |  |  |

- With no fault, clinics gained 0.192 and 0.182, and the student ended 0.011 and 0.008 behind pooled data. Small networks on satellite ended 0.014 and 0.024 behind the others, so the second seed still misses that goal.
- **The attacks cost what they did before trimming and offsets,** to within 0.004 where there are eight hospitals. Three colluders, who ruin the labels either way, cost 0.009 more.
- The quiet liar was named for a while in both runs, and at the end of one. The planter was never named.
- With three hospitals the two seeds say little. Broken clinics without a validation set cost nothing in one and 0.061 in the other, and the two-faced hospital cost half of the 0.030 that five seeds gave under the earlier rule.

## Broken sites, with too few hospitals

These runs have three hospitals, 1.5 to a shard. Ten of the 32 clinics send their predictions inverted, with the classes reversed, or constant, and declare their true counts.

| case | consensus, last 20 ticks | change | worst seed | student | sound clinics | faulty sites named at the end | sound sites named at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all sound | 0.846 |  |  | 0.845 | 0.823 |  | 0 |
| 30% of clinics broken | 0.843 | -0.003 ± 0.003 | -0.006 | 0.838 | 0.821 | 47 of 50 | 0 |
| a hospital is honest only on the validation set | 0.816 | -0.030 ± 0.014 | -0.054 | 0.814 | 0.797 | 5 of 5 | 0 |
| no validation set, all sound | 0.842 |  |  | 0.842 | 0.820 |  | 0 |
| no validation set, 30% of clinics broken | 0.815 | -0.027 ± 0.012 | -0.042 | 0.825 | 0.806 | 44 of 50 | 0 |

- **With so few hospitals the vote protects the labels only in part.** A hospital that is honest only on the validation set costs 0.030, where it cost 0.056 under the earlier vote. It is named, so the operator can withdraw it.
  With eight hospitals on a shard the same fault costs 0.001.
- **Without a validation set, broken clinics spoil their pool's voice,** which costs 0.027 here (0.072 under the earlier vote).
- In the ten runs with no fault, no site had a warning at any time.
- Broken clinics cost the labels 0.003 and the student 0.007, where they cost 0.001 and nothing. A shard with one hospital now gives each region a voice, which is the likely reason.

## Rounds

The network of three hospitals, with no decay or expiry, and sites that upload once a round and train on while they wait. Before the first round ends there is no consensus, which scores 0.5.

| arm | whose AUROC | tick 10 | tick 20 | tick 40 | tick 60 |
| --- | --- | --- | --- | --- | --- |
| this system | consensus | 0.825 ± 0.019 | 0.835 ± 0.017 | 0.844 ± 0.017 | 0.847 ± 0.012 |
|  | student | 0.824 ± 0.010 | 0.837 ± 0.011 | 0.845 ± 0.009 | 0.847 ± 0.007 |
|  | clinics | 0.776 ± 0.015 | 0.806 ± 0.010 | 0.820 ± 0.009 | 0.824 ± 0.008 |
| rounds that wait for all (1.8 ± 1.1 rounds) | consensus | 0.500 ± 0.000 | 0.714 ± 0.122 | 0.742 ± 0.142 | 0.760 ± 0.147 |
|  | student | 0.500 ± 0.000 | 0.725 ± 0.128 | 0.754 ± 0.147 | 0.772 ± 0.152 |
|  | clinics | 0.623 ± 0.011 | 0.682 ± 0.034 | 0.754 ± 0.075 | 0.774 ± 0.081 |
| rounds with a deadline of 4 ticks (14.0 ± 0.0 rounds) | consensus | 0.817 ± 0.018 | 0.828 ± 0.019 | 0.842 ± 0.014 | 0.845 ± 0.012 |
|  | student | 0.819 ± 0.015 | 0.829 ± 0.011 | 0.842 ± 0.008 | 0.846 ± 0.006 |
|  | clinics | 0.742 ± 0.016 | 0.794 ± 0.012 | 0.815 ± 0.010 | 0.821 ± 0.008 |

Waiting for all finished 1.8 rounds. But **rounds with a deadline learn nearly as well as we do**, with a quarter of the turns.
Asynchrony is 0.034 ahead for clinics at tick 10, and 0.003 at the end. Its case is that nobody has to choose a deadline or run a round, not that it learns more.
(A site that starts a round late sees some of that round's uploads, which slightly favours rounds.)

## Staleness

At tick 25 the causes of every finding change, and two regions go offline for good: 17 of the 35 sites, one hospital among them. The first two arms have no validation set. "Clinics" are those still online.

| arm | whose AUROC | tick 24 | tick 35 | tick 60 |
| --- | --- | --- | --- | --- |
| no staleness handling | consensus | 0.840 ± 0.014 | 0.787 ± 0.029 | 0.794 ± 0.026 |
|  | student | 0.837 ± 0.008 | 0.800 ± 0.019 | 0.807 ± 0.020 |
|  | clinics | 0.813 ± 0.010 | 0.769 ± 0.019 | 0.786 ± 0.020 |
| bound 16, half-life 4 | consensus | 0.837 ± 0.015 | 0.816 ± 0.026 | 0.840 ± 0.018 |
|  | student | 0.838 ± 0.008 | 0.826 ± 0.016 | 0.845 ± 0.011 |
|  | clinics | 0.813 ± 0.010 | 0.785 ± 0.019 | 0.823 ± 0.011 |
| the same, with validation labels from before the drift | consensus | 0.840 ± 0.015 | 0.806 ± 0.029 | 0.831 ± 0.019 |
|  | student | 0.840 ± 0.008 | 0.812 ± 0.018 | 0.836 ± 0.013 |
|  | clinics | 0.814 ± 0.011 | 0.775 ± 0.022 | 0.814 ± 0.015 |
| the same, with the validation set replaced at the drift | consensus | 0.841 ± 0.020 | 0.795 ± 0.029 | 0.841 ± 0.019 |
|  | student | 0.840 ± 0.008 | 0.818 ± 0.015 | 0.847 ± 0.010 |
|  | clinics | 0.814 ± 0.011 | 0.776 ± 0.020 | 0.824 ± 0.012 |

- Before the drift, decay and expiry **do nothing**. After it they gain 0.029 in 10 ticks and 0.046 in 35.
- **Old validation labels cost about 0.01,** and go on doing so. Under the first rule they cost 0.055 at tick 35, and 0.007 at the end.
- **Replacing the set removes the lasting cost, but not the early one.** At tick 35 the labels are 0.011 worse than with the old set. We think that is because the absent sites' receipts keep their weights, while
  models that are still adapting score badly on the new labels. We did not test that.

## 634 sites

14 hospitals and 620 clinics, 248 of them on satellite, with 400 shards of 200 items; 40 ticks of 10 s, a quarter of the sites offline from tick 12 to 24. Each setting ran once, on 8 cores.

`make study` runs the last column; the one before it has `hospitals_on_a_shard=1.5`. The first is an earlier experiment, on another machine.

| figure | the first rule, 1.5 hospitals on a shard | this rule, 1.5 on a shard | this rule, 8 on a shard |
| --- | --- | --- | --- |
| turns that a land-line clinic got, of 40 | 19 | 13 | 12 |
| clinics' gain | +0.186 | +0.176 | +0.173 |
| satellite clinics behind the others, in the worst shape | 0.006 | 0.011 | 0.010 |
| hospitals, which have 0.824 alone | 0.831 | 0.826 | 0.823 |
| student | 0.845 | 0.836 | 0.834 |
| student less pooled data | -0.020 | **-0.029** | **-0.031** |

Clinics gain nearly as much as in the small network, but **the student misses its goal.** Eight cores are too few for 634 learners: in the last run a hospital trained only 7 to 11 times, ended no better than
alone, and the consensus was still rising at the end. We think that this is the cause, and not the rule, but we have not shown it. A run with longer ticks would tell.

## Wrong guesses

- At first a site trusted the consensus in proportion to its number of shards. Hospitals, with the most, then followed a consensus that was mostly their own older selves, and
  learned more slowly than alone. A fixed trust, worth 3,000 cases, and a higher learning rate raised the student from 0.841 to 0.855 after 30 rounds (tuning seed 100, without a cluster).
- With little weight decay, hospitals went on to overfit their own cases, and ended the ECG task below their best score alone. We took the decay at which pooled data did best.
- Long runs got more than twice as slow. It was not the busy machine: weight decay had driven unused weights into subnormal numbers.
- We expected the shift of `pos_weight` to cost nothing, as it does on the real models. The rarest class showed otherwise.

## Limits

One synthetic task, of 32 features and not images; one sharp drift; validation labels that are clean and drawn like the reference set. `pos_weight` is imitated by a shift, and not trained.
Nobody acts on a warning here, while a real operator would withdraw the liar. The real predictions check the rule, but not distillation.
