# L-61. Blind hospitals have right audit labels declared wrong, and one liar then ruins the class

State: fixed.

**Found by** [the audit's table](../blind-audit.md#every-lie), played again with every lie. No release has had it.

**How it showed.** Eight hospitals were blind in the rarest class, which had 2 validation cases, and twelve clinics of one region knew it. Its audit labels were right, but were said to fit nobody, and the exchange went back to rule 1.
The class's AUROC was 0.615, and 0.399 under one hospital's crude lie. Release 0.2 has 0.699 in both cases. It showed in three runs of three on one split of the rows, and on none of five other splits.

**Cause.** The losses of blind models do not count against the labels, but with so few cases no score shows that a model is blind. No clinic has enough audit cases to bear the labels out alone. And the audit muted nobody in a class whose labels fit nobody.

**Fix.** Models that know a class agree with each other, and it takes no labels to see that. So in a class that is not fitted, while two sites that pass agree, the failure of a model that agrees with no other and shows no skill says nothing of the labels, and it is muted.
Once that has happened, one further failure carries no verdict while another site passes; otherwise one liar could end those mutes. Only the leader's judgement has changed, and no replicated rule.
Under any verdict, the audit also mutes a scored site that loses more than wrong labels can cost, if its values are spread more widely than its own validation predictions.

On real nodes the case now gives 0.699 with no liar, and at worst 0.699 under a hospital's 28 lies and 0.695 under a clinic's. Before the fix it gave 0.615, and 0.467 under the hospital's short list of nine, where release 0.2 gives 0.699.

**Options.** Each cell is of 60 simulated runs with the real models in that class, 1,000 validation items with under 5 cases, and 8,000 audit items. The runs with right labels have one lying hospital.

| case | what is counted | before | no failure counts | agreement alone | and no single failure beside a witness | **chosen** |
| --- | --- | --- | --- | --- | --- | --- |
| right; 8 blind hospitals, 12 sound clinics | wrong verdicts | 50 | 0 | 15 | 1 | 3 |
| right; 8 blind hospitals, 1 sound clinic | the same | 57 | 0 | 30 | 1 | 35 |
| right; 8 blind hospitals that agree, 12 clinics | the same | 52 | 0 | 52 | 44 | 52 |
| right; 4 overconfident hospitals | the same | 51 | 0 | 51 | 48 | 51 |
| the same | runs with a sound site muted | 3 | 32 | 3 | 6 | 3 |
| a row off; 8 sound hospitals | the same | 0 | 33 | 0 | 8 | 0 |
| a row off; 2 sound hospitals | the same | 1 | 53 | 1 | 11 | 1 |
| a row off; 1 sound hospital | the same | 0 | 42 | 0 | 0 | 0 |
| a row off; 2 sound hospitals, 12 blind clinics | the same | 1 | 35 | 1 | 22 | 1 |
| a row off; 1 sound hospital, 4 blind clinics | the same | 1 | 23 | 23 | 23 | 1 |
| a row off; 1 sound hospital, 7 blind ones | the same | 0 | 19 | 19 | 19 | 0 |

To count no failure is what release 0.2 does, and would bring back [L-13](L-13-audit-labels-of-other-items.md). A form that did not need two others to agree had 1 in the second row, but muted sound sites.
Comparing the uploads in place of the predictions did about as well, and reads every shard for each failing site.

Its first forms had four faults: [REC-50](REC-50-blind-clinics-hide-a-wrong-column.md), [REC-51](REC-51-muted-in-turn-beside-a-blind-hospital.md), [REC-60](REC-60-unscored-hospitals-muted-in-turn.md) and [REC-61](REC-61-unrelated-errors-looked-blind.md).

**Cost.** Beside clinics that agree, a wrong column of such a class can now be missed. An independent check ran 12 seeds of each case, which e5761b12 found in all, with no mute.
With one validation case and hospitals whose errors are unrelated, it was called protected in 12, and sound ones were muted in 2. With a blind hospital before the only sound one, that was 9 and 3, and the AUROC fell to 0.49. No test shows these. The runs above with a wrong column end as they did before.

**What stays open.** If only one site knows the class, blind ones still carry the verdict. Failing models that agree still carry the verdict. Blind ones give the very bytes of sound ones on a wrong column, unless some other site has the cases to bear the labels out.
Overconfident ones could be told by their values, which go with the labels. But they would then be muted in turn, as in 32 runs of 60 above.

**Test.** Those of `few_cases_test.go`, `TestAVerdictAgainstTheLabelsSheltersNoCrudeLiar`, and the expected failure `TestBlindHospitalsThatAgreeDoNotDiscreditRightLabelsOfAClassWithFewValidationCases`.

## In release 0.4

The leader passes no verdict, since [check rows](../check-rows.md) test the table when it is loaded. `TestBlindHospitalsThatAgreeShelterNoLiarOnARealCluster` shows it. What blind hospitals cost a class with so few validation cases is [a stated limit](../../docs/reference/consensus.md#limits).
