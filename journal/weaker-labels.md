# Weaker labels and the clinic's model

This page is about the guard. [The contest of heads](contest-of-heads.md) has since been put above it.

## The problem

An independent trial on 21,045 X-rays let eight hospitals upload once, as after nightly training. Once their uploads had expired, ten agents renewed every class that
they could not judge from what the clinics alone knew. Sensitivity for one disease fell from 57% to 23%, every agent said "all is well", and none had kept the earlier file.
The agent had protected only a class that had no labels at all.

## How to tell that labels are weaker

| option | why it is or is not enough |
| --- | --- |
| The number of skilled voices | It can rise when the hospitals leave. Four hospitals and six clinics are five voices, and the six clinics alone, in six regions, are six. |
| The quality weights | They are relative to the best models that still have a score, so the clinics' weights rise once the hospitals' scores have lapsed. With no validation set all are 128. |
| The declared positives | A site that declares nothing gets its cap, so 64 clinics would equal eight hospitals. |
| The models' validation losses | They would do, but a site must not learn a loss, and a list does not have them. |
| **Skilled hospitals, with all clinics as at most half of one** | It follows from the list, needs no validation set, and agrees with the vote, which gives the clinics no more say than one hospital. |
| The variance of calibrated labels | For calibrated probabilities it is the Brier skill score, an absolute measure that the site can take from labels which it already has. It shows poor hospitals in the place of good ones, but cannot tell them from a fault that was mended. |

We count the teachers. At first the variance held labels back too; [below](#why-the-variance-no-longer-holds-labels-back) is why it does not. The count is compared with the strongest labels that have taught the class, and not with the last: against the last, 12 hospitals could become 8, 6 and 4.

The variance was tried on eight real networks' predictions for ChestX-ray14 (INQUIRELAB/casp-chestmnist), calibrated on 2,000 images and measured on 10,000 others. The mean of four networks
was replaced by that of the other four, with noise added to their logits, for 14 such divisions and 14 classes. The threshold of three quarters was chosen before this trial, and no other was tried.

| noise, in the logits' own spread | mean loss of AUROC | held back | held back, of those that lost over 0.03 |
| --- | --- | --- | --- |
| 0 | 0.002 | 23% | 9 of 11 |
| 0.5 | 0.027 | 60% | 77% of 87 |
| 1 | 0.071 | 89% | 92% of 184 |
| 2 | 0.125 | 92% | 92% of 196 |

So it also holds back about a quarter of changes that do no harm on average, when every teacher is another. That costs a renewal and is reported, whereas a wrong renewal costs patients.

With made-up data, four hospitals and six agents on a real cluster, the triage models now stay at an AUROC of 0.965 after the hospitals' uploads have expired, while the consensus falls from 0.963 to 0.892.

## Why the variance no longer holds labels back

An independent check let one of two hospitals send a single overconfident bad round. Nonsense has a high variance, which became the mark, so the mended labels were held back for good, and AUROC stayed at 0.48 in place of 0.88.
A new validation set with fewer positives also lowered the variance, and held back the very same hospitals.

We considered, but did not try, raising the mark only when the new labels correlate with the kept ones, and never raising it. Neither helps a clinic whose first round is the bad one. Nor can any test of the two sets of labels:
sound labels with noise added look like sound labels with knowledge added. So a fall now gives a warning and no hold. That gives up the protection in the table above, but a ruined model always recovers with its teachers.
A rise by a third still lets half of the teachers do, so that one good hospital can replace two poor ones. If that rise was a fault, the next round undoes it.

## Decisions that follow

- **The counts are asked for by version number,** in a request of their own. Putting them into the answer with the labels would have changed the read path and the cached form. Asking for the newest would race with uploads.
- **Whole classes are held back, and not single shards.** Learning from only the strong shards of each class would need a Gram matrix for each class, which is 14 times 33 MB with 2,048 features.
- **A class that the held-out cases can judge is held too,** unless the new head is better by more than the standard error. With three positive cases, some round would otherwise win by luck.
- **Withdrawn teachers are counted.** The marks of withdrawals count nobody, so any of 620 clinics would have taken the hospitals' teaching with it. At first the hold stayed if the kept labels correlated with the present ones.
  That failed both ways. Correlation cannot see a shift, so two withdrawn hospitals of four left sensitivity at 0.49 in place of 0.87. And poor clinics are no witness, so withdrawing one of them cost eight absent hospitals' teaching.
  The exchange now counts withdrawn hospitals and clinics, from the sites' profiles and with no new state. Withdrawn hospitals are taken off the mark, and the mark goes once the withdrawn may be half of the last teachers, or the counts are not known.
  A changed mark always counts as one teacher. Without that, a clinic's withdrawal hid that of a sole teacher who had been admitted again.
- **The audit's mute ends a hold in a class that had no vote.** An expert and a liar are two teachers, and the expert alone is one, so the better labels would have been held back. The exchange therefore says how many sites the audit has muted.
  In a class that had a vote the hold stays, or any site could end it by failing on purpose.
- **Earlier models are thinned by day and week.** The last few alone would reach back only some hours, at a round every two.
- **The model that is scored for the operator is the exported one,** and not its twin. The score gives no voice, so the held-out cases cannot come back through the consensus. The site is told no result at all.
- **A dataset has exact labels,** at 16 bits a value in place of about 5.4, because a version's number must mean one set of labels. `labels()` and the agent still fetch rounded ones, and the agent keeps the very array that it learnt from.

## Comparing the labels item by item

The count left poor hospitals in the place of as many good ones, and kept a bad round whose culprit stayed away ([L-15](bugs/L-15-the-hold-counts-teachers.md)).
The coordinator could settle both, since it scores each triage model. But its answer would tell sites about the validation labels, so that was not built.

We were too quick to say that no test of two sets of labels helps. If the present labels are calibrated, better ones must average 0.2 over the items that have 0.2 now. So their slope on the present ones is about 1, and their mean is the same.
Noise lowers the slope of a common class, and raises the mean of a rare one. `likeness.py` tests both. These are the same eight networks, in 8 divisions of 14 classes:

| kept labels, and then present ones | change of AUROC | spread under 2/3 | held | the most that a hold cost |
| --- | --- | --- | --- | --- |
| four, and the other four | +0.006 | 12% | 11% | 0.024 |
| the same, with noise of 1 in the others | -0.033 | 94% | 85% | 0.007 |
| with noise of 2 | -0.089 | 100% | 94% | none |
| one, and all eight | +0.028 | 0%, allowing for their number | 0% | |
| one of two sends nonsense, of 2, 4 or 10 times its spread, and mends it | +0.14 to +0.20 | 85% to 100% | 1 of 336 | 0.029 |
| all are twice too confident, and mend it | 0 | 100% | 0% | |
| all four add the same noise of 1 or 2 to their uploads but not to what is scored, and mend it | +0.07, +0.13 | 97%, 100% | 8%, 4% | 0.097 |

A slope of 0.8 to 1.25 with a mean within a third was tried first. It held 10% of the third row, whose slope is about 2, and 77% and 20% of the last.
The last row is why the rule needs three teachers, and why labels that have become sharper are on probation for two days: on a real cluster, a fault that was both overconfident and noisy was held, at 0.85 against 0.88.
The mark is the highest spread that later labels have borne out. Against the last alone, hospitals could get poorer a little in each round.

A bad round goes if the labels before and after it agree against it. With only the present labels to go by, an honest hospital that stays looks just like a liar that stays, so `status` warns and the hold goes on.
Uncalibrated labels end no hold either, since a blind site would outvote an expert who came and went. The test of a contradiction is strict: it found 90% of inverted rounds, 76% and 14% of nonsense of 10 and 4 times the spread, and 4% of sound rounds beside a poor teacher.

## What remains

Poor hospitals are learnt from if they replace under three good ones, or if there is no validation set. The variance cannot be trusted in a class with under five validation cases, whose scale is not calibrated.
A file from the release before has no marks, so it waits for a skilled hospital. That lasts at most a week, because a class that only clinics know would otherwise never be renewed.
