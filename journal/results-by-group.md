# Results by group, by contributor, and against training alone

## The problem

In a trial of release 0.3, the consensus had an AUROC of 0.970 for adults and 0.781 for children, and the report showed only 0.951.
The table of validation labels had a column for age, which was not read. Nor could an operator say what a hospital adds, or what a clinic gains.

## Where the figures are made

| option | for | against |
| --- | --- | --- |
| The leader measures them, and the ledger records them | They reach `status` and the metrics. | Every new score would cost a consensus for each hospital and region, and the state would grow by groups times classes. |
| The command fetches the validation consensus and keeps the groups in a local file | No change of level. | The groups are lost with one laptop, and a viewer or the dashboard sees no warning. |
| **The groups are stored with the labels, and any node measures on request** | Nothing is computed until somebody asks, and backups have the groups. | `status` and the metrics have no such warning. |

Only the third was built. The groups are in the validation set's row, and change neither its serial nor its mark. So an exchange from release 0.3 can be given groups with no site being scored again.

A request copies pointers to the sites' predictions under the state's lock, 1,024 sites at a time, and computes under the permits of reads.
`BenchmarkBreakdowns` has 634 sites, 14 classes and 2,000 validation items. These times are from a busy machine:

| work | time | holds the lock |
| --- | --- | --- |
| gathering the predictions | 2.7 ms | yes |
| every group of one column, with the gathering | 17 ms | only to gather |
| 14 hospitals and 14 regions left out in turn | 0.40 s, in 29 pieces with a permit each | only to gather |

One consensus reads 18 MB of predictions, so 14 ms is about five times what the memory needs. A running sum could subtract one contributor in place of adding up all others. At 0.4 s for a report that is asked for by hand, that was not worth its code.
A page has 32 contributors, so that a country's hundreds of hospitals cannot outlast a request.

A node on two cores of a busy machine then took 352 uploads a second from 634 scored sites, in four runs of 20 s in turn. In two of them `exchange quality --sites` ran again and again with no pause, and took 0.5 to 0.7 s each time.
No upload was missed. The slowest 1% of the receipts took 132 and 62 ms without the reports, and 159 and 142 ms with them, since a report then kept one of the two cores busy.

## The interval

Groups are small and AUROCs are high, which is where the usual interval of two of DeLong's standard errors fails: ten cases that happen to be ranked perfectly give it no width.
Newcombe's score interval takes its variance from the counts and the AUROC under test, and so has no such fault. But that variance is too small for a model that misses some cases outright.
The interval that was chosen is Newcombe's, with the variance raised by the ratio of DeLong's to it where that is above 1.

`TestIntervalsCoverTheTruth` draws each case 1,000 times. The aim is 95%.

| positive, negative cases | true AUROC | share of cases missed outright | DeLong covers | the chosen interval covers |
| --- | --- | --- | --- | --- |
| 5, 100 | 0.802 | 0 | 81.8% | 98.2% |
| 5, 100 | 0.983 | 0 | 61.3% | 97.1% |
| 10, 200 | 0.944 | 10% | 62.1% | 96.2% |
| 30, 200 | 0.898 | 0 | 91.0% | 96.5% |
| 30, 200 | 0.898 | 20% | 89.3% | 92.5% |
| 100, 100 | 0.500 | 0 | 95.0% | 95.4% |
| 100, 8 | 0.879 | 10% | 86.9% | 97.9% |
| 200, 200 | 0.959 | 5% | 94.5% | 96.3% |

## The warning

A group is compared with the weighted mean of the other groups' own AUROCs. The AUROC of all the other items together would count pairs from different groups, and is too high wherever one unit sees more disease than another.
Each group's variance is the larger of DeLong's and of the model's at the groups' common AUROC. All comparisons of all columns and classes share a false-alarm rate of 5%, by Bonferroni's rule.

At a nominal 1% for one comparison, `TestChanceAloneSeldomPutsAGroupBehind` found from 0 to 1.1% false alarms in 15 of 16 cases. The last had 1.8%: a large group beside a small one, with a fifth of the cases missed outright.
At that level it found 0.78 beside 0.97, with 30 and 100 positive cases, in 999 of 1,000 draws.

## Leaving out a contributor

The first test compared the figure with that of a second network, in which the site had never been scored. They differed by up to 0.002, because the reference loss, and so the other sites' weights, depend on who is there.
The figure keeps the weights. That is what a withdrawal does to the published labels until the other sites upload again, and the test now holds it to exactly that: it uploads the validation predictions as a shard, withdraws the hospital, and compares every pair of the labels that a reader gets.

## Training alone

A contest of heads already carries a head from the cases alone, but only in the classes and rounds in which it is a rival. So the agent sends that head by a route of its own, and only when it has changed.
A parameter on the old route would have been ignored by a node of release 0.3, which would have recorded the head as the triage model. The answer has no winner and no threshold, so it tells the site nothing more of the labels.
