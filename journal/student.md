# The student, and clinics with no cases

An independent trial found that the central student was an example that ran once and could not be scored, and that a clinic with no labelled case got no model.

| question | options | choice |
| --- | --- | --- |
| How does a clinic get the student's knowledge? | Publish the weights; or distil the same labels | It distils. No weights may pass through the coordinator, and ResNet-18's take 23 minutes on a clinic's link. So the student is the agent. |
| Which model is the best? | The best on the validation set; the closest to held-out labels; the one from the strongest labels | The last. The first would tell the student its scores, and so leak the validation labels. The second prefers flat labels, which are the easiest to fit. |
| How does memory stay flat? | One array, which is 112 MB for 2 million items before any copy; a mapped file, which counts as resident; a scratch file that is read by shard | The scratch file, for every learner. The peak was 104 MB with 100 shards and 116 MB with 4,000, with 14 features and the same 500 files in each shard. |
| Where are its scores kept? | In a reader's account, which every request tests; in the trend's row | In the trend's row, which a new validation set already clears. |

## A trial on real X-rays

We followed the guides on three nodes with 3,160 images of a class-balanced copy of PneumoniaMNIST (MedMNIST, from the X-rays and labels of Kermany et al.), enlarged from 28 pixels. The backbone was timm's `resnet18.a1_in1k` at 96 pixels.
There were 1,600 reference items in 8 shards, 250 validation items and 440 test items. The clinics had 4 shards of the small copy.
While the student and the clinic with no cases ran, all nodes were frozen for 15 s, the leader was killed, and the student was killed and started again. This is one run, in which an AUROC is good to about 0.01.

| model | AUROC on the test items |
| --- | --- |
| three hospitals with 250 cases | 0.945, 0.925, 0.935 |
| three clinics with 40 cases | 0.886, 0.941, 0.909 |
| the student | 0.941 |
| the clinic with no cases | 0.937 |

Two clinics with 40 cases did worse than the one with none. Their ten held-out cases choose how far to trust the consensus, which is probably too few. That has not been looked into.
