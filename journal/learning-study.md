# Does the exchange make models better?

`make study` prints every table here, in about 35 minutes on 8 cores. All figures are our own unless marked; ± is the standard deviation over seeds 1 to 5.

| goal | result | |
| --- | --- | --- |
| clinics gain at least 0.10 macro AUROC over training alone | +0.185; the worst seed +0.179 | met |
| satellite clinics end within 0.02 of others of the same shape | 0.013 at most; the worst shape and seed 0.017 | met |
| the student is within 0.02 of pooled data | 0.012; the worst seed 0.014 | met |
| the same at 634 sites, run once | 0.020 | **at the limit: not shown** |
| 30% broken clinics cost the consensus under 0.005, with audit weights | 0.001; the worst seed 0.003 | met |
| real models: the consensus beats the best one's 0.7339 | 0.7385 to 0.7395 | met, [after a change of rule](audit-weights.md) |

## The set-up

Three real nodes, and sites that use only the public Python client, each through its own `logitx link`. The task is synthetic: 14 findings at ChestX-ray14's
prevalences, caused by nonlinear functions of what the models see with noise. Three hospitals have 4,000 cases each. 32 clinics have about 250 from a shifted
population, miss 5-30% of findings, and never diagnose 3 of the 14. They run linear models, small and large networks, and forests. Thirteen are on 256 kbit/s, 600 ms links that are down a
third of the time. The reference set is 24 shards of 200; the scheduler gives a clinic 8 and a hospital 12. A tick is the generation's period, 2 s, and a run is 60 ticks.

The task was fixed in commit df8b4c3, before any model was trained on it, and its numbers have not changed. The learners were tuned on seeds 100 and 101 and the demo's 0, never on the study's.
"Alone" and "pooled" use the same models and **stop at their best test score**, while sites in the exchange are scored where they end. Pooled data is every site's cases, with their missed findings.

Every receipt of every run was then looked for in a published version: 367,691 in the 50 runs and 87,267 at 634 sites, none lost, none doubled, no upload unanswered.

Sites keep to the wall clock, so runs do not repeat exactly. These ran on a 32-core machine that other work kept at a load average of 50 to 220; a land-line clinic got about 42 of its 60 turns.
Arms that are compared ran side by side. The five seeds ran at commit 651fa58, and the 634 sites apart (`--parts full`) at c314e47.

## Alone, and in the exchange

|  | alone | in the exchange |
| --- | --- | --- |
| hospitals | 0.820 ± 0.008 | 0.832 ± 0.008 |
| all clinics | 0.637 ± 0.010 | 0.821 ± 0.009 |
| clinics, linear | 0.682 ± 0.016 | 0.818 ± 0.012 |
| clinics, small network | 0.633 ± 0.017 | 0.833 ± 0.008 |
| clinics, large network | 0.622 ± 0.007 | 0.835 ± 0.009 |
| clinics, trees | 0.610 ± 0.013 | 0.800 ± 0.009 |
| clinics on land lines | 0.643 ± 0.010 | 0.825 ± 0.009 |
| clinics on satellite | 0.628 ± 0.019 | 0.816 ± 0.008 |
| student |  | 0.846 ± 0.007 |
| pooled data |  | 0.858 ± 0.006 |

|  | mean | each seed |
| --- | --- | --- |
| clinics' gain | +0.185 ± 0.005 | +0.189 +0.179 +0.187 +0.180 +0.188 |
| the same, on the classes that a clinic has labels for | +0.156 ± 0.006 | +0.163 +0.148 +0.157 +0.152 +0.161 |
| student less pooled data | -0.012 ± 0.002 | -0.011 -0.012 -0.010 -0.011 -0.014 |
| satellite clinics behind the others, linear | +0.008 ± 0.006 | +0.001 +0.016 +0.006 +0.009 +0.008 |
| satellite clinics behind the others, small | +0.013 ± 0.004 | +0.011 +0.017 +0.017 +0.010 +0.009 |
| satellite clinics behind the others, large | +0.007 ± 0.004 | +0.004 +0.010 +0.010 +0.001 +0.008 |
| satellite clinics behind the others, trees | -0.000 ± 0.001 | +0.002 +0.001 -0.002 -0.001 -0.000 |
| receipts a clinic, land line | 334 ± 16 | 316 355 343 323 331 |
| receipts a clinic, satellite | 73 ± 8 | 71 63 75 84 73 |

- A sixth of the clinics' gain comes from classes that they have no labels for; the second row leaves those out.
- **Hospitals gain little**, 0.012, and on the demo's ECG task nothing. With 2.5 times the weight decay, a hospital alone came within 0.005 of one in the exchange (tuning seed 100, without a cluster).
- Satellite clinics get a fifth of the turns of the others, far worse than in life, where a generation is 30 minutes and not 2 s. They still end close.

## Rounds

The same cluster, with no decay or expiry, and sites that upload once a round and train on while they wait. Before the first round ends there is no consensus, which scores 0.5.

|  |  | tick 10 | tick 20 | tick 40 | tick 60 |
| --- | --- | --- | --- | --- | --- |
| this system | consensus | 0.815 ± 0.017 | 0.828 ± 0.016 | 0.838 ± 0.014 | 0.841 ± 0.013 |
|  | student | 0.819 ± 0.010 | 0.832 ± 0.009 | 0.843 ± 0.007 | 0.846 ± 0.007 |
|  | clinics | 0.758 ± 0.015 | 0.798 ± 0.012 | 0.816 ± 0.009 | 0.821 ± 0.009 |
| rounds that wait for all (1.8 ± 1.1 rounds) | consensus | 0.500 ± 0.000 | 0.693 ± 0.112 | 0.724 ± 0.139 | 0.758 ± 0.146 |
|  | student | 0.500 ± 0.000 | 0.709 ± 0.120 | 0.740 ± 0.143 | 0.772 ± 0.152 |
|  | clinics | 0.623 ± 0.012 | 0.665 ± 0.039 | 0.747 ± 0.077 | 0.774 ± 0.083 |
| rounds with a deadline of 4 ticks (14.0 ± 0.0 rounds) | consensus | 0.815 ± 0.023 | 0.826 ± 0.020 | 0.838 ± 0.016 | 0.842 ± 0.014 |
|  | student | 0.819 ± 0.014 | 0.828 ± 0.012 | 0.842 ± 0.007 | 0.846 ± 0.008 |
|  | clinics | 0.740 ± 0.025 | 0.792 ± 0.017 | 0.815 ± 0.009 | 0.821 ± 0.008 |

Waiting for all finished 1.8 rounds, and in one seed none. But **rounds with a deadline learn as well as we do**, as the research notes found, and with under half the uploads.
Asynchrony is 0.018 ahead for clinics at tick 10 and level from tick 40. Its case is that nobody has to choose a deadline or run a round, not that it learns more.
(A site that starts a round late sees some of that round's uploads, which slightly favours rounds.)

## Staleness

At tick 25 the causes of every finding change, and two regions go offline for good: 17 of the 35 sites, one hospital among them. The first two arms have no audit set. "Clinics" are those still online.

|  |  | tick 24 | tick 35 | tick 60 |
| --- | --- | --- | --- | --- |
| no staleness handling | consensus | 0.833 ± 0.017 | 0.787 ± 0.033 | 0.795 ± 0.028 |
|  | student | 0.835 ± 0.010 | 0.799 ± 0.023 | 0.808 ± 0.019 |
|  | clinics | 0.807 ± 0.014 | 0.764 ± 0.023 | 0.787 ± 0.019 |
| bound 16, half-life 4 | consensus | 0.834 ± 0.020 | 0.815 ± 0.027 | 0.839 ± 0.020 |
|  | student | 0.836 ± 0.013 | 0.825 ± 0.016 | 0.846 ± 0.011 |
|  | clinics | 0.807 ± 0.015 | 0.785 ± 0.022 | 0.823 ± 0.012 |
| the same, with audit labels from before the drift | consensus | 0.833 ± 0.021 | 0.760 ± 0.033 | 0.832 ± 0.024 |
|  | student | 0.836 ± 0.011 | 0.769 ± 0.027 | 0.839 ± 0.015 |
|  | clinics | 0.807 ± 0.015 | 0.739 ± 0.028 | 0.816 ± 0.014 |

- Before the drift, decay and expiry **do nothing** (0.001). After it they gain 0.028 in 10 ticks and 0.044 in 35. The research notes have 0.032 and 0.050.
- **Old audit labels do harm**: 0.055 at tick 35, worse than no staleness handling at all, because they favour the models that have not adapted. It shrinks to 0.007 once those have expired.
  The research notes put the cost at 0.006 to 0.009, which we see only at the end. Audit labels cannot be replaced in an exchange; that is the next thing to build if labelling practice drifts.

## Broken sites

Ten of the 32 clinics send their predictions inverted, with the classes reversed, or constant, and declare their true counts. The change is paired by seed.

|  | consensus, last 20 ticks | change | worst seed | student | sound clinics | broken sites' weight |
| --- | --- | --- | --- | --- | --- | --- |
| audit weights, all sound | 0.840 ± 0.014 |  |  | 0.846 ± 0.007 | 0.821 ± 0.009 | 0.00% ± 0.00% |
| audit weights, 30% of clinics broken | 0.838 ± 0.015 | -0.0012 ± 0.0018 | -0.0032 | 0.846 ± 0.008 | 0.822 ± 0.009 | 0.00% ± 0.00% |
| audit weights, a hospital honest only on the audit | 0.782 ± 0.012 | -0.0580 ± 0.0089 | -0.0667 | 0.794 ± 0.006 | 0.773 ± 0.007 | 25.29% ± 4.09% |
| no audit set, all sound | 0.839 ± 0.016 |  |  | 0.846 ± 0.008 | 0.821 ± 0.009 | 0.00% ± 0.00% |
| no audit set, 30% of clinics broken | 0.781 ± 0.030 | -0.0584 ± 0.0219 | -0.0873 | 0.816 ± 0.019 | 0.788 ± 0.019 | 7.54% ± 2.53% |

- Audit weights give broken clinics no weight at all. What change is left is their missing voices, and the noise between runs.
- Among sound sites **audit weights add nothing** to declared evidence here (0.840 against 0.839; the research notes found 0.005).
- **A hospital that is honest only on the audit items costs 0.058, and nothing here stops it.** [audit-weights.md](audit-weights.md) lists the other attacks that remain.

## 634 sites, once

14 hospitals and 620 clinics, 248 of them on satellite, with 400 shards of 200 items; 40 ticks of 10 s, a quarter of the sites offline from tick 12 to 24. Eight cores gave a land-line clinic 19 turns.

|  | alone | in the exchange |
| --- | --- | --- |
| hospitals | 0.824 | 0.831 |
| all clinics | 0.633 | 0.819 |
| clinics, linear | 0.679 | 0.825 |
| clinics, small network | 0.627 | 0.828 |
| clinics, large network | 0.618 | 0.832 |
| clinics, trees | 0.609 | 0.791 |
| clinics on land lines | 0.635 | 0.821 |
| clinics on satellite | 0.630 | 0.817 |
| student |  | 0.845 |
| pooled data |  | 0.865 |

|  | |
| --- | --- |
| clinics' gain | +0.186 |
| the same, on the classes that a clinic has labels for | +0.157 |
| student less pooled data | -0.020 |
| satellite clinics behind the others, linear | +0.001 |
| satellite clinics behind the others, small | +0.006 |
| satellite clinics behind the others, large | +0.006 |
| satellite clinics behind the others, trees | +0.004 |
| receipts a clinic, land line | 151 |
| receipts a clinic, satellite | 82 |

Clinics gain as before. But the student is no better than with 35 sites (0.845, against 0.846 ± 0.007), while pooled data has ten times the cases and gains 0.007, so the gap reaches the goal's limit.
We think that more sites bought more shards and not more voices on each, which stayed at about 14; and the run was short. Neither was tested.

## Wrong guesses

- At first a site trusted the consensus in proportion to its number of shards. Hospitals, with the most, then followed a consensus that was mostly their own older selves, and
  learned more slowly than alone. A fixed trust, worth 3,000 cases, and a higher learning rate raised the student from 0.841 to 0.855 after 30 rounds (tuning seed 100, without a cluster).
- With little weight decay, hospitals went on to overfit their own cases, and ended the ECG task below their best score alone. We took the decay at which pooled data did best.
- Long runs got more than twice as slow. It was not the busy machine: weight decay had driven unused weights into subnormal numbers.

## Limits

One synthetic task, of 32 features and not images; one sharp drift; audit labels that are clean and drawn like the reference set. The real predictions check the rule, but not distillation.
