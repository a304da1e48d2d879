# Weaker labels and the clinic's model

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
| **The variance of calibrated labels** | For calibrated probabilities it is the Brier skill score, an absolute measure that the site can take from labels which it already has. It shows poor hospitals in the place of good ones. |

We use the last two together. Each is compared with the strongest labels that have taught the class, and not with the last: against the last, 12 hospitals could become 8, 6 and 4.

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

## Decisions that follow

- **The counts are asked for by version number,** in a request of their own. Putting them into the answer with the labels would have changed the read path and the cached form. Asking for the newest would race with uploads.
- **Whole classes are held back, and not single shards.** Learning from only the strong shards of each class would need a Gram matrix for each class, which is 14 times 33 MB with 2,048 features.
- **A class that the held-out cases can judge is held too,** unless the new head is better by more than the standard error. With three positive cases, some round would otherwise win by luck.
- **A withdrawal ends a hold, unless a vote taught the class.** The marks of withdrawals name no site and count none, so any of 620 clinics would have taken the hospitals' teaching with it. If three skilled voices
  taught the class, and its kept labels correlate by 0.5 with the present ones, the hold stays. Several sites that lied together, and subtly, can thus stay in a model until strong labels return.
- **The audit's mute ends a hold in a class that had no vote.** An expert and a liar are two teachers, and the expert alone is one, so the better labels would have been held back. The exchange therefore says how many sites the audit has muted.
  In a class that had a vote the hold stays, or any site could end it by failing on purpose.
- **Earlier models are thinned by day and week.** The last few alone would reach back only some hours, at a round every two.
- **The model that is scored for the operator is the exported one,** and not its twin. The score gives no voice, so the held-out cases cannot come back through the consensus. The site is told no result at all.
- **A dataset has exact labels,** at 16 bits a value in place of about 5.4, because a version's number must mean one set of labels. `labels()` and the agent still fetch rounded ones, and the agent keeps the very array that it learnt from.

## What remains

Without a validation set, poor hospitals that take the place of as many good ones are not noticed. Nor can the variance be trusted in a class with under five validation cases, whose scale is not calibrated.
A file from the release before has no marks, so its first round takes whatever labels there are.
