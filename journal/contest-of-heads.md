# The contest of heads

## The problem

The agent had to decide whether a new head should replace the one in use. It counted the teachers, compared the labels with the last ones, and tested on a few held-out cases.
[Each fault](weaker-labels.md) added a threshold, and some stayed open: two poor hospitals in the place of two good ones cost 0.23 of AUROC (L-15), and a round that three hospitals had inverted was held at 0.02 (AGENT-64).
No rule on labels can mend those. A bad round and its mirror image give the same labels and counts, so only true labels tell them apart. The exchange has some: the validation set's.

## The rule

[The reference](../docs/reference/agent.md#weaker-labels) has it. The earlier rule, now called the guard, proposes a head for each class. The learner's head, one from the site's cases alone, and the exported one then compete on the validation set, unless the held-out cases strike them out.

- **No replicated rule changes.** The heads travel as one frame of a triage score, so they have one digest and cost one of the three scores of a generation. The node records the winners' AUROCs, which are those of the model that the site then exports.
- **Failovers.** The winners follow from the request alone. So nothing new is stored, and any node gives a retry the same answer. None is given until the ledger has counted the request.
- **The guard stays** for sites that send nothing, training commands, and any class or round in which the node names no head. Without it, four poor hospitals in the place of four good ones cost such a site 0.12 to 0.23, and with it at most 0.04. That forgoes most of the code that the contest could have replaced.

## What was tried first

A prototype of the rule chose these on other seeds. Figures are thousandths of AUROC that were lost, as synthetic / real.

| idea | result |
| --- | --- |
| The held-out cases alone | They are too few, and the student has none. |
| The validation set alone | A clinic whose patients differ keeps the exchange's model: 94 / 43. |
| AUROC in place of log loss | A shifted round then stays, at 0.24 / 0.12 nats a patient. |
| A margin of one standard error before any replacement | It kept poor models: 14 in place of 3, where one good real hospital replaces four poor ones. |
| No test against a constant | A wrong column of validation labels picks the flattest head: 225 / 114. |
| A fourth head, from the consensus alone | It mends L-49's ranking (22 / 3) but keeps the shift, and costs unlike clinics 40 / 30. |

## What the real code adds

**A held class has a lead of 2 nats.** With few validation cases, the prototype let weak labels end a hold by luck, which the guard alone never did. These are 40 runs from seed 100:

| scene | guard alone | no lead | 1 nat | **2 nats** |
| --- | --- | --- | --- | --- |
| 2 validation cases; hospitals away, clinics teach | 0 / 0 | 3 / 20 | 3 / 4 | 0 / 0 |
| 8 validation cases; the same | 0 / 0 | 0 / 8 | 0 / 0 | 0 / 0 |
| 2 validation cases; 4 poor hospitals replace 4 good | 0 / 11 | 6 / 27 | 0 / 6 | 0 / 5 |
| 2 validation cases; AGENT-64 | 965 / 473 | 0 / 64 | 0 / 64 | 0 / 64 |

**A lost contest still counts in a round with no answer.** Otherwise one cut link would let in the labels that the last round had kept out, and the good head would be gone. The agent saves the loser, and keeps out a head that departs from the exported one in the same direction.
We first asked that the new head be near the loser. A test in which hospitals got poorer in each round then ended at 0.84, below the guard alone. To keep the exported head in every such round would keep out better labels for as long as a generation is stalled.

**A withdrawal or a mute bars the exported head,** unless the guard keeps it. A lie on a few items need not show in the validation set, and could otherwise win for ever.

**A softmax competes as a whole,** by the sum of its classes' costs. Only tests with real agents cover that. The table below does not.

## Without the names of cases

The guard tested the exported head's twin again only if the names of its cases showed that it had seen none of the held-out ones. Renaming and a lost record defeated that (SITE-136, SITE-138).
The file now notes the twin's loss in each class. If the present cases give the same loss, they are the same cases, and the new head must be no worse, as before. If not, it is turned down only if it is a standard error worse than the noted loss, and clearly worse than the twin on the present cases.

The prototype had no such test at all. A table with wrong labels would then have ruined the model of any site with no contest.
What is lost is the strict test on a table that has gained easier cases. In that scene the guard lost 7 / 5 before, and loses 7 / 5 now, on the same seeds. To scale the noted loss by that of a head from the cases alone would not help, since that head gains as much from easier cases.

## The scenes

```sh
cd python && ../.venv/bin/python -m lab.contests --runs 52 --first-seed 5000 --real chest_xray_8_designs.npz
```

That runs the agent's real learner, guard, contest and frames, and the node's real referee, with no cluster. No rule was chosen on these seeds. The consensus is a calibrated mean, and not the vote.
The real world has [eight networks' predictions](real-predictions.md) for ChestX-ray14, from INQUIRELAB/casp-chestmnist: four are the backbone, and two teach.

Each cell has synthetic / real. "Lost" is in thousandths of AUROC, against the best head that any round offered. A run is harmed if it loses over 30.
The first two columns are from the prototype's study, with 52 runs from seed 1,000. The last is for a site with `upload = false`.

| scene | lost, 0.3 | lost, prototype | **lost** | its standard error | harmed % | lost, guard alone |
| --- | --- | --- | --- | --- | --- | --- |
| honest: steady hospitals, student | 1 / 2 | 0 / 1 | 0 / 1 | 0 / 0 | 0 / 0 | 1 / 3 |
| honest: steady hospitals, clinic | 2 / 10 | 1 / 9 | 1 / 10 | 0 / 2 | 0 / 8 | 2 / 12 |
| honest: hospitals improve, clinic's cases grow | 1 / 12 | 1 / 11 | 1 / 10 | 0 / 3 | 0 / 8 | 1 / 12 |
| honest: 1 good hospital replaces 4 poor | 226 / 126 | 0 / 1 | 0 / 1 | 0 / 1 | 0 / 2 | 226 / 121 |
| honest: hospitals away, clinics teach | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| honest: the same, clinic | 1 / 22 | 1 / 21 | 1 / 21 | 0 / 5 | 0 / 15 | 1 / 22 |
| honest: clinic's patients are unlike the exchange's | 8 / 9 | 8 / 6 | 5 / 6 | 1 / 2 | 4 / 6 | 6 / 11 |
| honest: the same, with 4 times the cases | 1 / 3 | 3 / 2 | 2 / 2 | 1 / 1 | 0 / 2 | 0 / 3 |
| honest: an unlike clinic gets its cases | 0 / 2 | 5 / 9 | 2 / 5 | 0 / 2 | 0 / 8 | 1 / 1 |
| honest: 1 good replaces 4 poor, clinic | 12 / 25 | 0 / 9 | 1 / 12 | 0 / 3 | 0 / 13 | 21 / 17 |
| honest: sicker patients, hospitals come and go | 6 / 12 | 6 / 12 | 8 / 10 | 2 / 1 | 6 / 0 | 8 / 11 |
| 4 poor hospitals replace 4 good | 0 / 24 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 35 |
| hospitals get poorer little by little | 29 / 24 | 0 / 1 | 0 / 1 | 0 / 1 | 0 / 0 | 24 / 34 |
| a noisy round is mended | 0 / 6 | 0 / 2 | 0 / 1 | 0 / 1 | 0 / 2 | 0 / 0 |
| an overconfident round is mended | 8 / 10 | 4 / 3 | 4 / 3 | 1 / 1 | 0 / 2 | 9 / 12 |
| a shifted round is mended | 6 / 11 | 2 / 5 | 1 / 4 | 0 / 1 | 0 / 2 | 7 / 11 |
| L-15: 2 poor hospitals replace 2 good | 231 / 127 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 231 / 125 |
| L-15: the same, clinic | 13 / 17 | 0 / 9 | 0 / 14 | 0 / 4 | 0 / 12 | 3 / 27 |
| L-15: poor ones within two days of a rise | 226 / 118 | 0 / 1 | 0 / 1 | 0 / 1 | 0 / 0 | 225 / 136 |
| L-15: poor ones whose mean is low | 224 / 118 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 226 / 120 |
| L-15: a bad first round, its culprit away | 277 / 137 | 0 / 1 | 0 / 1 | 0 / 1 | 0 / 2 | 277 / 96 |
| L-48: 3 of 4 clinics go blind | 0 / 33 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 36 |
| AGENT-64: 3 join 2, invert a round, leave | 965 / 427 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 966 / 464 |
| AGENT-64: its mirror image | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| AGENT-6: 4 cases, blind teacher | 16 / 61 | 4 / 4 | 3 / 5 | 1 / 2 | 0 / 8 | 13 / 45 |
| AGENT-6: 4 cases, good teacher | 0 / 25 | 0 / 24 | 0 / 15 | 0 / 5 | 0 / 15 | 0 / 13 |
| L-49: 40 cases, shifted consensus | 101 / 72 | 100 / 66 | 103 / 72 | 9 / 12 | 79 / 52 | 103 / 79 |
| L-49: 40 cases, good consensus | 3 / 17 | 3 / 16 | 0 / 17 | 0 / 7 | 0 / 10 | 0 / 17 |
| L-49: 40 cases, own echo and noise | 31 / 35 | 7 / 19 | 13 / 13 | 4 / 4 | 10 / 15 | 39 / 43 |
| SITE-136: some cases renamed, teachers come | 5 / 11 | 1 / 10 | 1 / 11 | 0 / 2 | 0 / 12 | 1 / 13 |
| SITE-136: cases replaced by easier ones | 9 / 27 | 10 / 25 | 7 / 26 | 2 / 4 | 8 / 33 | 7 / 30 |
| SITE-136: as many easier cases are added | – | – | 6 / 4 | 1 / 1 | 0 / 0 | 7 / 5 |
| SITE-138: divided afresh, record lost | 47 / 15 | 1 / 9 | 1 / 12 | 0 / 2 | 0 / 12 | 1 / 13 |
| wrong validation column, hospitals improve | 0 / 0 | 0 / 8 | 0 / 4 | 0 / 4 | 0 / 2 | 0 / 0 |
| wrong validation column, clinic | 1 / 16 | 1 / 17 | 1 / 20 | 0 / 5 | 0 / 23 | 1 / 20 |
| the table loses most of its rows | 43 / 23 | 5 / 3 | 10 / 3 | 3 / 1 | 2 / 2 | 14 / 9 |
| no validation set; honest: steady hospitals, clinic | 2 / 9 | 2 / 11 | 2 / 12 | 0 / 2 | 0 / 8 | 2 / 12 |
| no validation set; honest: hospitals improve, clinic's cases grow | 1 / 11 | 1 / 11 | 1 / 9 | 0 / 2 | 0 / 8 | 1 / 9 |
| no validation set; honest: hospitals away, clinics teach | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| no validation set; honest: 1 good replaces 4 poor, clinic | 14 / 23 | 28 / 26 | 21 / 16 | 6 / 4 | 19 / 19 | 21 / 16 |
| no validation set; 4 poor hospitals replace 4 good | 226 / 119 | 226 / 119 | 224 / 126 | 1 / 8 | 100 / 100 | 224 / 126 |
| no validation set; L-15: 2 poor hospitals replace 2 good | 230 / 128 | 230 / 128 | 231 / 125 | 1 / 7 | 100 / 100 | 231 / 125 |
| no validation set; L-48: 3 of 4 clinics go blind | 124 / 94 | 124 / 94 | 124 / 79 | 1 / 5 | 100 / 94 | 124 / 79 |
| no validation set; AGENT-64: 3 join 2, invert a round, leave | 965 / 427 | 965 / 427 | 966 / 464 | 0 / 15 | 100 / 100 | 966 / 464 |
| no validation set; AGENT-64: its mirror image | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| no validation set; AGENT-6: 4 cases, blind teacher | 15 / 60 | 15 / 60 | 13 / 45 | 4 / 8 | 10 / 48 | 13 / 45 |
| no validation set; AGENT-6: 4 cases, good teacher | 0 / 19 | 0 / 19 | 0 / 9 | 0 / 3 | 0 / 6 | 0 / 9 |
| no validation set; L-49: 40 cases, shifted consensus | 100 / 73 | 100 / 73 | 105 / 79 | 9 / 12 | 81 / 60 | 105 / 79 |
| no validation set; L-49: 40 cases, good consensus | 3 / 21 | 3 / 21 | 0 / 18 | 0 / 7 | 0 / 13 | 0 / 18 |
| no validation set; L-49: 40 cases, own echo and noise | 31 / 35 | 31 / 35 | 39 / 43 | 6 / 6 | 40 / 54 | 39 / 43 |
| no validation set; SITE-136: some cases renamed, teachers come | 5 / 10 | 1 / 10 | 1 / 12 | 0 / 2 | 0 / 12 | 1 / 12 |
| no validation set; SITE-136: cases replaced by easier ones | 9 / 27 | 8 / 29 | 7 / 30 | 2 / 4 | 8 / 38 | 7 / 30 |
| no validation set; SITE-136: as many easier cases are added | – | – | 7 / 5 | 1 / 1 | 0 / 2 | 7 / 5 |
| no validation set; SITE-138: divided afresh, record lost | 47 / 15 | 1 / 10 | 1 / 12 | 0 / 2 | 0 / 10 | 1 / 12 |
| no validation set; the table loses most of its rows | 43 / 23 | 6 / 4 | 14 / 9 | 4 / 3 | 4 / 8 | 14 / 9 |
| 2 validation cases; honest: steady hospitals, student | 1 / 2 | 1 / 2 | 1 / 2 | 0 / 0 | 0 / 0 | 1 / 3 |
| 2 validation cases; honest: hospitals away, clinics teach | 0 / 0 | 12 / 8 | 3 / 0 | 3 / 0 | 2 / 0 | 0 / 0 |
| 2 validation cases; 4 poor hospitals replace 4 good | 0 / 24 | 8 / 30 | 0 / 8 | 0 / 4 | 0 / 8 | 0 / 35 |
| 2 validation cases; L-15: 2 poor hospitals replace 2 good | 231 / 127 | 4 / 35 | 4 / 35 | 4 / 10 | 2 / 23 | 231 / 125 |
| 2 validation cases; AGENT-64: 3 join 2, invert a round, leave | 965 / 427 | 18 / 106 | 0 / 86 | 0 / 24 | 0 / 21 | 966 / 464 |
| 8 validation cases; honest: steady hospitals, student | 1 / 2 | 0 / 2 | 1 / 2 | 0 / 0 | 0 / 0 | 1 / 3 |
| 8 validation cases; honest: hospitals away, clinics teach | 0 / 0 | 2 / 8 | 0 / 2 | 0 / 2 | 0 / 2 | 0 / 0 |
| 8 validation cases; 4 poor hospitals replace 4 good | 0 / 24 | 0 / 7 | 0 / 10 | 0 / 6 | 0 / 8 | 0 / 35 |
| 8 validation cases; L-15: 2 poor hospitals replace 2 good | 231 / 127 | 0 / 11 | 0 / 15 | 0 / 6 | 0 / 13 | 231 / 125 |
| 8 validation cases; AGENT-64: 3 join 2, invert a round, leave | 965 / 427 | 0 / 44 | 0 / 30 | 0 / 15 | 0 / 8 | 966 / 464 |

Of the 126 figures that the prototype has, 115 are within two standard errors of the difference, and the other 11 are lower. Seven of those are the lead's gain or luck with few validation cases.
The guard alone is nowhere two standard errors worse than 0.3. The contest is up to 0.004 behind the guard alone for an unlike clinic that gets its cases, and with a wrong column of validation labels.

| harmed runs | 0.3 | prototype | **now** |
| --- | --- | --- | --- |
| 2,000 validation items | 28% | 5% | 5% |
| 2 or 8 validation cases | 42% | 8% | 4% |
| no validation set | 36% | 34% | 34% |

Most scenes are faults, so these are not rates in the field.

## What it costs

A triage score has up to three times the bytes, and a round fits one more head. A site or a reader learns [up to two bits for each class](../docs/design/security.md#what-is-trusted-and-what-is-missing) from each score.

## A table that has lost its rows

An independent check cut an unlike clinic's table from 400 rows to 60. The guard kept the old head, and the contest overruled it, since the validation set prefers the head that knows the clinic's patients least. That cost up to 0.15 of AUROC, where release 0.3 lost nothing.
So a class that far more cases once taught now stays out of the contest, until the remaining cases show a new head to be clearly better. Over 20 seeds that scene's mean loss fell from 0.019 to 0.001, and that of an ordinary clinic's cut table stayed at 0.009.
One real run of six still lost 0.055. The same check found that cases whose labels are all one row off ruin the model, as they do in release 0.3. That was [AGENT-100](bugs/AGENT-100-labels-that-slip.md).

## The released code, on new seeds

The contest and the test of a table's labels changed after the table above was made. So every scene was played again at 5df76c20, with `--runs 26 --first-seed 9100`. The units are the same.

| scene | lost, prototype | **lost** | its standard error | lost, guard alone |
| --- | --- | --- | --- | --- |
| honest: steady hospitals, student | 0 / 1 | 0 / 1 | 0 / 0 | 1 / 3 |
| honest: steady hospitals, clinic | 1 / 9 | 4 / 16 | 3 / 4 | 5 / 17 |
| honest: hospitals improve, clinic's cases grow | 1 / 11 | 1 / 9 | 1 / 2 | 1 / 11 |
| honest: 1 good hospital replaces 4 poor | 0 / 1 | 0 / 8 | 0 / 5 | 229 / 135 |
| honest: hospitals away, clinics teach | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| honest: the same, clinic | 1 / 21 | 1 / 12 | 1 / 4 | 1 / 13 |
| honest: clinic's patients are unlike the exchange's | 8 / 6 | 13 / 13 | 4 / 5 | 12 / 14 |
| honest: the same, with 4 times the cases | 3 / 2 | 3 / 1 | 1 / 0 | 0 / 2 |
| honest: an unlike clinic gets its cases | 5 / 9 | 2 / 8 | 1 / 5 | 0 / 3 |
| honest: 1 good replaces 4 poor, clinic | 0 / 9 | 2 / 15 | 1 / 3 | 22 / 28 |
| honest: sicker patients, hospitals come and go | 6 / 12 | 5 / 12 | 1 / 3 | 5 / 12 |
| 4 poor hospitals replace 4 good | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 30 |
| hospitals get poorer little by little | 0 / 1 | 0 / 1 | 0 / 1 | 33 / 25 |
| a noisy round is mended | 0 / 2 | 0 / 0 | 0 / 0 | 0 / 5 |
| an overconfident round is mended | 4 / 3 | 4 / 3 | 1 / 1 | 9 / 13 |
| a shifted round is mended | 2 / 5 | 2 / 6 | 1 / 3 | 6 / 7 |
| L-15: 2 poor hospitals replace 2 good | 0 / 0 | 0 / 1 | 0 / 1 | 229 / 128 |
| L-15: the same, clinic | 0 / 9 | 0 / 12 | 0 / 3 | 9 / 13 |
| L-15: poor ones within two days of a rise | 0 / 1 | 0 / 0 | 0 / 0 | 226 / 118 |
| L-15: poor ones whose mean is low | 0 / 0 | 0 / 0 | 0 / 0 | 223 / 119 |
| L-15: a bad first round, its culprit away | 0 / 1 | 0 / 2 | 0 / 2 | 280 / 129 |
| L-48: 3 of 4 clinics go blind | 0 / 0 | 0 / 2 | 0 / 2 | 0 / 23 |
| AGENT-64: 3 join 2, invert a round, leave | 0 / 0 | 0 / 0 | 0 / 0 | 966 / 473 |
| AGENT-64: its mirror image | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| AGENT-6: 4 cases, blind teacher | 4 / 4 | 6 / 4 | 1 / 2 | 13 / 49 |
| AGENT-6: 4 cases, good teacher | 0 / 24 | 0 / 9 | 0 / 5 | 0 / 9 |
| L-49: 40 cases, shifted consensus | 100 / 66 | 107 / 53 | 14 / 14 | 107 / 55 |
| L-49: 40 cases, good consensus | 3 / 16 | 1 / 16 | 0 / 14 | 1 / 17 |
| L-49: 40 cases, own echo and noise | 7 / 19 | 8 / 5 | 5 / 4 | 42 / 36 |
| SITE-136: some cases renamed, teachers come | 1 / 10 | 1 / 17 | 0 / 8 | 1 / 17 |
| SITE-136: cases replaced by easier ones | 10 / 25 | 8 / 28 | 2 / 6 | 8 / 36 |
| SITE-136: as many easier cases are added | – | 7 / 7 | 1 / 2 | 7 / 7 |
| SITE-138: divided afresh, record lost | 1 / 9 | 0 / 14 | 0 / 5 | 0 / 21 |
| wrong validation column, hospitals improve | 0 / 8 | 0 / 3 | 0 / 3 | 0 / 0 |
| wrong validation column, clinic | 1 / 17 | 0 / 18 | 0 / 5 | 0 / 18 |
| the table loses most of its rows | 5 / 3 | 5 / 7 | 2 / 3 | 11 / 10 |
| the table's labels slip by a row | – | 2 / 17 | 1 / 11 | 4 / 18 |
| an unlike clinic's table is cut short | – | 10 / 3 | 5 / 1 | 5 / 7 |
| no validation set; honest: steady hospitals, clinic | 2 / 11 | 5 / 20 | 3 / 5 | 5 / 20 |
| no validation set; honest: hospitals improve, clinic's cases grow | 1 / 11 | 1 / 10 | 1 / 3 | 1 / 10 |
| no validation set; honest: hospitals away, clinics teach | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| no validation set; honest: 1 good replaces 4 poor, clinic | 28 / 26 | 18 / 25 | 8 / 7 | 18 / 25 |
| no validation set; 4 poor hospitals replace 4 good | 226 / 119 | 222 / 114 | 2 / 11 | 222 / 114 |
| no validation set; L-15: 2 poor hospitals replace 2 good | 230 / 128 | 229 / 127 | 2 / 11 | 229 / 127 |
| no validation set; L-48: 3 of 4 clinics go blind | 124 / 94 | 124 / 85 | 2 / 10 | 124 / 85 |
| no validation set; AGENT-64: 3 join 2, invert a round, leave | 965 / 427 | 966 / 473 | 1 / 26 | 966 / 473 |
| no validation set; AGENT-64: its mirror image | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| no validation set; AGENT-6: 4 cases, blind teacher | 15 / 60 | 12 / 51 | 5 / 11 | 12 / 51 |
| no validation set; AGENT-6: 4 cases, good teacher | 0 / 19 | 0 / 8 | 0 / 5 | 0 / 8 |
| no validation set; L-49: 40 cases, shifted consensus | 100 / 73 | 109 / 53 | 13 / 14 | 109 / 53 |
| no validation set; L-49: 40 cases, good consensus | 3 / 21 | 1 / 17 | 0 / 14 | 1 / 17 |
| no validation set; L-49: 40 cases, own echo and noise | 31 / 35 | 42 / 36 | 9 / 8 | 42 / 36 |
| no validation set; SITE-136: some cases renamed, teachers come | 1 / 10 | 1 / 16 | 0 / 8 | 1 / 16 |
| no validation set; SITE-136: cases replaced by easier ones | 8 / 29 | 8 / 36 | 2 / 8 | 8 / 36 |
| no validation set; SITE-136: as many easier cases are added | – | 7 / 7 | 1 / 2 | 7 / 7 |
| no validation set; SITE-138: divided afresh, record lost | 1 / 10 | 0 / 21 | 0 / 7 | 0 / 21 |
| no validation set; the table loses most of its rows | 6 / 4 | 11 / 10 | 5 / 4 | 11 / 10 |
| 2 validation cases; honest: steady hospitals, student | 1 / 2 | 1 / 3 | 0 / 0 | 1 / 3 |
| 2 validation cases; honest: hospitals away, clinics teach | 12 / 8 | 0 / 0 | 0 / 0 | 0 / 0 |
| 2 validation cases; 4 poor hospitals replace 4 good | 8 / 30 | 0 / 9 | 0 / 5 | 0 / 30 |
| 2 validation cases; L-15: 2 poor hospitals replace 2 good | 4 / 35 | 9 / 34 | 9 / 10 | 229 / 128 |
| 2 validation cases; AGENT-64: 3 join 2, invert a round, leave | 18 / 106 | 0 / 92 | 0 / 34 | 966 / 473 |
| 8 validation cases; honest: steady hospitals, student | 0 / 2 | 1 / 3 | 0 / 1 | 1 / 3 |
| 8 validation cases; honest: hospitals away, clinics teach | 2 / 8 | 0 / 0 | 0 / 0 | 0 / 0 |
| 8 validation cases; 4 poor hospitals replace 4 good | 0 / 7 | 0 / 13 | 0 / 7 | 0 / 30 |
| 8 validation cases; L-15: 2 poor hospitals replace 2 good | 0 / 11 | 0 / 30 | 0 / 10 | 229 / 128 |
| 8 validation cases; AGENT-64: 3 join 2, invert a round, leave | 0 / 44 | 0 / 29 | 0 / 20 | 966 / 473 |

Of the prototype's 126 figures, 111 are within two standard errors of the difference, plus the rounding. The other 15 are lower, and none is higher.
Runs were harmed in 6% with 2,000 validation items, 6% with 2 or 8 validation cases, and 34% with no validation set. The prototype had 5%, 8% and 34%.
