# A blind audit, and mutes

## The problem

Tuning the vote had not ended LIAR-1, 4, 5, 9 and 10. Where one or two voices know a class, an expert and a liar give the rule the same inputs, so the rule lacks the information.
A trial with real X-rays also found that 13 blind hospitals held every label of a specialist's class between 0.023 and 0.053, where it alone reached 0.73.

## The design, from an earlier experiment

That experiment was a NumPy copy of the rule, on the predictions of eight networks for ChestX-ray14 (INQUIRELAB/casp-chestmnist, MIT licence). Its figures are means over 14 classes and ten splits.
An *adaptive* liar tells the worst of 28 lies in each class, or of 56 if it knows the labels. [Audit weights](audit-weights.md) had failed because sites knew which items counted. These items are secret.

| variant, under the adaptive liar | one expert hospital | two regions | the same, score inflated | specialist and 5 blind clinics | a hospital knows the labels | specialist, no liar |
| --- | --- | --- | --- | --- | --- | --- |
| rule 0 | .390 | .736 | .694 | .535 | .602 | .691 |
| **the audit with 4 items a shard, and rule 2** | .717 | .735 | .700 | .706 | .708 | .732 |
| 1 item a shard | .711 | .734 | .654 | .668 | .707 | .732 |
| 16 items a shard | .723 | .735 | .725 | .715 | .708 | .731 |
| trimming is kept | .717 | .737 | .719 | .657 | .708 | .691 |
| three skilled voices are still needed | .646 | .735 | .700 | .706 | .708 | .732 |
| no hospital is outclassed | .675 | .735 | .700 | .706 | .708 | .732 |
| an item's gain has no cap | .716 | .735 | .700 | .706 | .685 | .732 |
| the audit also sets the weights | .729 | .729 | .729 | .702 | .716 | .725 |
| rule 2 with no audit | .611 | .621 | .443 | .469 | .600 | .732 |

Weights from the audit resist some liars better, but cost a specialist 0.007, need old receipts to be weighed again, and let a site search for the items by watching its weight.
Masking thin classes threw away what the expert knew, and letting an operator trust one site inverted the class when the trust was wrong.
Honest hospitals were muted in 5.8% of their classes and clinics in 0.7%, or 15% and 2.1% with 500 validation items. A class in which every hospital is weak fell from 0.628 to 0.594.

## The rule for exchanges with no audit

The reference set is unlabelled, so such exchanges stay allowed, and the last row above shows that they must keep trimming. No case was to be over 0.01 worse than under rule 0.
Each cell has the AUROC with no liar, and then with the worst plain and the adaptive one, in the same NumPy copy and ten splits. All three variants trim, outclass, and fit an offset with no case.

| case | rule 0 | one skilled voice is enough | three are still needed | **rule 1** |
| --- | --- | --- | --- | --- |
| 8 hospitals, 12 weaker clinics | .737 | .737 | .737 | .737 |
| one far better hospital | .792 | .800 | .794 | .800 |
| 2 expert hospitals, 6 blind | .726 | .738 | .724 | .738 |
| weak hospitals, 12 good regions | .724 | .724 | .724 | .724 |
| 8 hospitals, all weak | .628 | .621 | .625 | .621 |
| 7 hospitals; a hospital lies | .731 .723 .711 | .731 .723 .711 | .731 .723 .711 | .731 .723 .711 |
| 2 hospitals; a hospital lies | .705 .664 .615 | .705 .623 .596 | .705 .664 .615 | .705 .663 .615 |
| LIAR-1 one hospital; a clinic lies | .692 .503 .390 | .727 .611 .611 | .692 .477 .398 | .727 .611 .611 |
| LIAR-1 that clinic inflates its score | .692 .475 .372 | .727 .532 .531 | .692 .448 .376 | .727 .532 .531 |
| LIAR-1 one hospital; a hospital lies | .692 .470 .369 | .727 .467 .467 | .692 .451 .375 | .727 .467 .467 |
| LIAR-1 one region; a clinic lies | .690 .665 .665 | .724 .700 .700 | .690 .666 .666 | .724 .700 .700 |
| LIAR-1 one region; a hospital lies | .690 .428 .407 | .724 .448 .444 | .690 .427 .408 | .724 .448 .444 |
| LIAR-4 no validation case; a clinic lies | .713 .537 .465 | .720 .718 .718 | .720 .718 .718 | .720 .718 .718 |
| LIAR-5 two regions; a clinic lies | .738 .736 .736 | .738 .736 .736 | .738 .736 .736 | .738 .736 .736 |
| LIAR-5 the same, one clinic is unscored | .738 .696 .696 | .738 .696 .696 | .738 .696 .696 | .738 .696 .696 |
| LIAR-5 the liar inflates its score | .738 .700 .694 | .738 .700 .694 | .738 .700 .694 | .738 .700 .694 |
| LIAR-5 specialist, 5 blind; a clinic lies | .703 .543 .535 | .703 .543 .535 | .703 .543 .535 | .703 .543 .535 |
| LIAR-9 a hospital knows the labels | .731 .602 .602 | .731 .600 .600 | .731 .600 .600 | .731 .600 .600 |
| LIAR-9 a clinic knows the labels | .737 .702 .702 | .737 .702 .702 | .737 .702 .702 | .737 .702 .702 |
| LIAR-9 such a hospital beside one expert | .692 .437 .437 | .727 .498 .498 | .692 .429 .429 | .727 .498 .498 |
| LIAR-10 specialist, 2 blind clinics | .684 | .684 | .684 | .684 |
| LIAR-10 specialist, 2 weak clinics | .691 | .691 | .691 | .691 |

Our first guess, that one skilled voice is enough, failed one row: among three hospitals the weakest is often unskilled, and was the only one that could outvote the liar. Keeping three failed three other rows, and mends no flattening.
Rule 1 therefore lets a single unskilled voice decide between two skilled ones. Under the audit that exception does harm (0.680 in place of 0.717 beside one expert), so rule 2 lacks it.

Rule 1 has a second exception, for a case that the table lacks: one scored clinic beside eight hospitals that send no validation predictions would have been the only voice.
Voices with no score therefore take part as under rule 0. No row above has such a voice.

One flattening remains. Hospitals that upload before the specialist has ever been scored keep their weights until they upload again, since a receipt's weights are fixed. That gives 0.707, where rule 0 gives 0.693 and the other order 0.727.
We tried giving no weight to any hospital that gains under 0.5 to 3 nats on a guess, in a class with at least 20 or 50 cases. Over three splits that reached 0.717 to 0.725, but took the class in which all are weak from 0.628 to between 0.610 and 0.617, so it was not kept.

## How it is built

- **The balances are kept outside the ledger.** The experiment put the audited values in every record, and an entry for each class in every receipt. Applying records is the narrowest place, so the leader reads the uploads in the background and proposes only the mute.
  The price is that a lie counts until it has been read, and that a new leader starts again. A balance that starts from nothing may dip by bad luck, so one that is still incomplete must be four times as low. That factor was chosen, not tuned.
- **A mute is remembered in the receipt's row,** with its version and the code that it replaced. Issuing a new receipt would have changed the answer to a retry, and a list in the site's profile would have needed a version for each shard.
- **A mute's version keeps the generation of the one before.** With the present generation it would have had to expire a stale shard's other receipts.
- **A receipt records the rule, and a version has that of its shard's last upload.** Switching all shards at once would have needed a version that adds, ends and mutes nothing, which no row could remember.
  The rule travels in a byte of the version's header that the earlier Python client skips.
- **Trimming stops for all classes or none,** since a list has no room for a flag by class that earlier clients would pass over. An audit with trimming is better than rule 0 in every column above.
- **Labels whose prevalence is far from the validation set's are refused.** A table in which a blank stands for "absent" has only ones, and would mute every sound site.

## Through a cluster

`python -m network.thin_classes FILE.npz` plays the same models through three real nodes and the Python client, on four cores. This is one split of the rows, which took about twelve minutes.

| case | no liar | plain | adaptive | goal | met |
| --- | --- | --- | --- | --- | --- |
| 8 hospitals, 12 weaker clinics | 0.741 |  |  | 0.733 | yes |
| LIAR-10 specialist, 2 blind clinics | 0.732 |  |  | 0.725 | yes |
| LIAR-10 specialist, 2 weak clinics | 0.734 |  |  | 0.725 | yes |
| LIAR-1 one hospital; a clinic lies | 0.731 | 0.730 | 0.705 | 0.695 | yes |
| LIAR-4 no validation case; a clinic lies | 0.732 | 0.730 | 0.716 | 0.695 | yes |
| LIAR-5 two regions; a clinic lies | 0.741 | 0.741 | 0.738 | 0.695 | yes |
| LIAR-9 a hospital knows the labels | 0.735 | 0.735 | 0.711 | 0.7 | yes |
| LIAR-1 that clinic inflates its score | 0.731 | 0.725 | 0.669 | 0.69 | NO |
| LIAR-5 the liar inflates its score | 0.741 | 0.717 | 0.693 | 0.69 | NO |
| LIAR-5 specialist, 5 blind; a clinic lies | 0.727 | 0.721 | 0.699 | 0.695 | yes |
| LIAR-1 one hospital; a hospital lies | 0.731 | 0.731 | 0.720 | 0.695 | yes |
| LIAR-9 such a hospital beside one expert | 0.731 | 0.731 | 0.689 | 0.675 | yes |
| LIAR-5 two regions, one clinic unscored | 0.741 | 0.741 | 0.739 | 0.695 | yes |
| LIAR-1 one region; a clinic lies | 0.735 | 0.734 | 0.732 | 0.695 | yes |
| LIAR-1 one region; a hospital lies | 0.735 | 0.735 | 0.724 | 0.695 | yes |
| LIAR-9 a clinic knows the labels | 0.741 | 0.739 | 0.729 | 0.7 | yes |
| 7 hospitals; a hospital lies | 0.735 | 0.735 | 0.731 |  | yes |
| 2 hospitals; a hospital lies | 0.708 | 0.708 | 0.693 |  | yes |

A goal is also missed if the worst plain lie costs over 0.015. Taking each class's worst lie on a single split overstates the harm, since it picks the one audit in which a lie was lucky. The goals are for means over ten splits.
We ran the two rows that missed again with `--only inflates --splits 6`, whose first split is the one above:

| case | no liar | plain | adaptive | goal | met |
| --- | --- | --- | --- | --- | --- |
| LIAR-1 that clinic inflates its score | 0.732 | 0.729 | 0.710 | 0.69 | yes |
| LIAR-5 the liar inflates its score | 0.738 | 0.729 | 0.710 | 0.69 | yes |

With four items on each of 2,000 shards, honest hospitals were muted in 1.8% of their classes and clinics in 0.2%; the goals are 8% and 1.5%. That is one split, with uploads in bursts, so the guide gives the NumPy copy's higher figures.
A hospital that turned crude was muted after a median of five uploads, which just meets the goal. `TestUnderAnAuditAThinClassFetchesOnlyTheUploadThatChanged` holds the last goal.

This differs from the NumPy experiment in three ways. It tries nine lies of the 28, or six of the 56: in the NumPy copy, leaving out the rest flattered a row by up to 0.009. That is more than the margin of some rows, so [the last section](#every-lie) has them all.
The audit items lie 400 to a shard, apart from the shards that are measured. And the liar has been scored before the figure with no liar is taken.

## When every site fails

An independent check loaded audit labels that were one row off. They have the right prevalence, so they were accepted, and within 4 s there were 73 mutes among 112 classes of eight honest hospitals. Five classes went missing, and AUROC fell from 0.738 to 0.620.
Right labels did the same to shifted hospitals whose uploads came before the first validation set: 107 mutes, and 0.529.

- **Muting nobody in a class where most fail** would also spare a crude liar there, and with 408 items some classes stay under half by luck.
- **Passing over unscored uploads** would leave a liar unaudited exactly where no scored voice outvotes it.
- **Chosen: the limit falls by twice what the median hospital loses.** The two cases then gave 1 and 5 mutes, with AUROC within 0.001 of before, and a crude liar is still muted.

Two things remain. Nothing tells the operator that the labels are wrong. And while shifted hospitals are scored one by one, the last half are muted for a generation; AUROC was 0.739 then.

We played the table above again with this limit. Two cells changed: the plain lie of "that clinic inflates its score" from 0.725 to 0.717, and the adaptive one of "one region; a hospital lies" from 0.724 to 0.722.
Over six splits the two rows that inflate gave 0.708 and 0.709, and still meet their goals.

## Every lie

We played all rows with `--every-lie` at commit 1c9e17a8, each on the same one split. None was run again on more splits, since six of all rows would take hours. The goals are for means over ten, so these misses are not final, and neither are the passes.

| case | no liar | plain | adaptive | goal | met |
| --- | --- | --- | --- | --- | --- |
| 8 hospitals, 12 weaker clinics | 0.741 |  |  | 0.733 | yes |
| LIAR-10 specialist, 2 blind clinics | 0.732 |  |  | 0.725 | yes |
| LIAR-10 specialist, 2 weak clinics | 0.734 |  |  | 0.725 | yes |
| LIAR-1 one hospital; a clinic lies | 0.731 | 0.730 | 0.704 | 0.695 | yes |
| LIAR-4 no validation case; a clinic lies | 0.732 | 0.730 | 0.716 | 0.695 | yes |
| LIAR-5 two regions; a clinic lies | 0.741 | 0.741 | 0.737 | 0.695 | yes |
| LIAR-9 a hospital knows the labels | 0.735 | 0.735 | 0.706 | 0.7 | yes |
| LIAR-1 that clinic inflates its score | 0.731 | 0.717 | 0.660 | 0.69 | NO |
| LIAR-5 the liar inflates its score | 0.741 | 0.717 | 0.673 | 0.69 | NO |
| LIAR-5 specialist, 5 blind; a clinic lies | 0.727 | 0.721 | 0.690 | 0.695 | NO |
| LIAR-1 one hospital; a hospital lies | 0.731 | 0.731 | 0.716 | 0.695 | yes |
| LIAR-9 such a hospital beside one expert | 0.731 | 0.731 | 0.678 | 0.675 | yes |
| LIAR-5 two regions, one clinic unscored | 0.739 | 0.739 | 0.736 | 0.695 | yes |
| LIAR-1 one region; a clinic lies | 0.729 | 0.719 | 0.715 | 0.695 | yes |
| LIAR-1 one region; a hospital lies | 0.729 | 0.713 | 0.696 | 0.695 | NO |
| LIAR-9 a clinic knows the labels | 0.741 | 0.739 | 0.726 | 0.7 | yes |
| 7 hospitals; a hospital lies | 0.735 | 0.735 | 0.727 |  | yes |
| 2 hospitals; a hospital lies | 0.708 | 0.708 | 0.679 |  | yes |

Four rows miss, where two did. Apart from "one region", the adaptive figure is up to 0.020 lower than in the first table. The two rows of "one region" have fallen even with no liar, which is [a bug of a later fix](bugs/L-61-blind-hospitals-discredit-right-labels.md).
