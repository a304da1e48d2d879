# L-49. A clinic with 40 cases can get a worse model than one with none

State: open.

**Found by** a reading of the journal and the known issues.

**How it showed.** In 40 simulated clinics with a good consensus, the mean AUROC was 0.923, where the consensus gives about 0.94.

**Cause.** Ten held-out cases choose the consensus's worth.

**Fix.** Two rules were tried on the same clinics. Each helps with a good consensus, and does more harm with a poor one. Cross-validation fails because the consensus carries back the cases that the uploaded head has seen.

| consensus | today | the most worth within a standard error | cross-validation on all cases |
| --- | --- | --- | --- |
| good, one class | 0.923 | 0.938 | 0.935 |
| noise, three classes | 0.761 | 0.690 | 0.762 |
| the clinic's own uploads, one class | 0.772 | 0.754 | 0.750 |
| those and noise, three classes | 0.754 | 0.686 | 0.699 |

**Test.** `test_forty_cases_give_no_worse_model_than_none`, which is expected to fail.
