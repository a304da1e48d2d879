# L-49. A clinic with 40 cases can get a worse model than one with none

State: partly fixed. A shifted consensus of three skilled voices [is now moved](../one-path-and-one-gate.md#limits-that-are-bugs), and one of fewer is an open bug.

**Found by** a reading of the journal and the known issues.

**How it showed.** In 40 simulated clinics with a good consensus, the mean AUROC was 0.923, where the consensus gives about 0.94.

**Cause.** Ten held-out cases choose the consensus's worth.

**Fix.** Two rules were first tried on the same clinics. Each helps with a good consensus, and does more harm with a poor one. Cross-validation fails because the consensus carries back the cases that the uploaded head has seen.

| consensus | today | the most worth within a standard error | cross-validation on all cases |
| --- | --- | --- | --- |
| good, one class | 0.923 | 0.938 | 0.935 |
| noise, three classes | 0.761 | 0.690 | 0.762 |
| the clinic's own uploads, one class | 0.772 | 0.754 | 0.750 |
| those and noise, three classes | 0.754 | 0.686 | 0.699 |

The third rule sets a least worth if all the cases bear the consensus out (`trust.py`). To beat cross-validation was not enough: it gave 0.742 with noise, 0.750 with an echo, and 0.677 with both.
So each class must also reach an AUROC of 0.8, differ from the site's own head, and expect about the right number of positive cases; and the held-out cases must be ranked no worse.

| consensus | before | now |
| --- | --- | --- |
| good, one class | 0.923 | 0.938 |
| noise, one class or three | 0.761, 0.765 | the same |
| the clinic's own uploads | 0.772 | the same |
| those and noise | 0.758 | 0.754 |
| fair, three classes | 0.827 | 0.825 |
| worse than the clinic's own cases | 0.931 | 0.927 |

With the good consensus, 5 clinics of 40 lost over 0.03 against one with no cases, and now none does. Giving the most worth in every such case cost the last row 0.014.

**Cost.** The small losses in the table. The rule leaves a softmax as it was. It does not help against a consensus that is shifted, or is no better than 0.8: with one class, 6 of 40 clinics still do worse than that.

**Test.** `test_forty_cases_give_no_worse_model_than_none`, and `test_forty_cases_do_not_bear_out_a_poor_consensus`.

**What stays open.** With logits that are all 3 too high, 15 of 20 simulated clinics rank their patients worse than one with no cases, by up to 0.27 of AUROC. `test_forty_cases_give_no_worse_model_than_none_from_a_shifted_consensus` is expected to fail.

A fourth rule moved a shifted consensus until it expected as many positive cases as the clinic has, and then judged it as above. These are the mean AUROCs of 40 simulated clinics, with logits that are 3 or more too high.

| consensus | **today** | moved | moved, and only with a clear lead |
| --- | --- | --- | --- |
| good | 0.844 | 0.932 | 0.920 |
| fair | 0.798 | 0.835 | 0.825 |
| noise | 0.771 | 0.771 | 0.771 |
| the clinic's own uploads and noise | 0.769 | 0.747 | 0.747 |

It helps with a good consensus. But with the last, 12 of the 40 clinics lost over 0.03, and up to 0.10, since their own cases seem to bear out their own uploads. It was left out, because it makes models worse that are sound today.

## In release 0.4

A fourth head in the [contest of heads](../contest-of-heads.md), from the consensus alone, would mend the ranking. But it keeps the shift, and costs clinics whose patients really differ 0.03 to 0.04 of AUROC. `test_forty_cases_learn_from_a_shifted_consensus_of_fewer_voices` asserts the limit.
