# Sites that train once a day

**The staleness bound stays at 16 generations of 30 minutes.** The longest bound that still refuses a model of 30 generations gains nothing for a site that trains nightly, so the site agent
learns every two hours instead, and an operator whose clinics cannot do that is told to create the exchange with a longer bound.

## The problem

A model counts for eight hours from the start of its training. A clinic that trains at night is therefore in the consensus for at most a third of the day. If its link is down for those hours, that night's work is refused.

## What was measured

`PYTHONPATH=examples .venv/bin/python -m network.study --parts nightly --seeds 1 2 3`: 3 hospitals that train all day, 16 clinics and 12 shards, on a running cluster, for two and a half days of 48 generations.
Only the clinics have labels for nodules. A nightly clinic trains 16 steps once a day, within two hours of the others, and its training takes no time, which flatters it. Two clinics in five are on satellite links that are down a third of the time.
Cells are AUROC, as the mean and standard deviation of three seeds. The seeds differ more than the arms do, so read down a column.

| clinics train | bound, half-life | consensus, over the last day | student | student, nodule | clinics | uploads refused as stale, seed 1 |
| --- | --- | --- | --- | --- | --- | --- |
| all day | 16, 4 | 0.855 ± 0.013 | 0.851 ± 0.001 | 0.779 ± 0.033 | 0.828 ± 0.004 | 88 |
| nightly | **16, 4** | 0.840 ± 0.017 | 0.850 ± 0.001 | 0.771 ± 0.032 | 0.816 ± 0.012 | 56 |
| nightly | 28, 4 | 0.841 ± 0.019 | 0.851 ± 0.001 | 0.777 ± 0.033 | 0.815 ± 0.011 | 48 |
| nightly | 56, 7 | 0.854 ± 0.014 | 0.850 ± 0.002 | 0.773 ± 0.018 | 0.822 ± 0.012 | 8 |

The nightly clinics make at most 384 uploads in a run. With a bound of 16 or 28, the consensus drops by about 0.02 for part of each day, and comes back each night. That is what it costs for one class of fourteen to have no labels.
The student hardly notices, since it trains all day and remembers. A clinic that fetches its labels at night does, because it asks just when the others' uploads have expired.

The same bounds, when the truth shifts at generation 25 and half of the regions go dark:

| bound, half-life | consensus, 10 generations later | 20 later | 35 later | student, 35 later |
| --- | --- | --- | --- | --- |
| **16, 4** | 0.812 ± 0.035 | 0.838 ± 0.033 | 0.843 ± 0.034 | 0.845 ± 0.013 |
| 28, 4 | 0.810 ± 0.036 | 0.827 ± 0.032 | 0.842 ± 0.034 | 0.844 ± 0.015 |
| 56, 7 | 0.804 ± 0.038 | 0.818 ± 0.037 | 0.828 ± 0.038 | 0.835 ± 0.014 |

## The choice

- **28** gains 0.001 for nightly clinics, and loses 0.011 ten hours after a shift. We had guessed that it would recover half of the loss. It is still shorter than a day, so each night's training begins with no other clinic in the labels.
- **56** spans a day, and recovers nearly all of the consensus. It loses up to 0.02 after a shift, and accepts a model of 30 generations, which the default must not. It is the advice for a network of nightly sites.
- **Learning more often** is as good as 56 on the first table and as 16 on the second. The agent's head takes seconds, so that is its default.

The runs shared their cores with other tests, and the arms ran one after another. Three seeds of a small network cannot show differences below about 0.005. A network in which the hospitals too train nightly was not run.
