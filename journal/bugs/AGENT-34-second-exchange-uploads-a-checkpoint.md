# AGENT-34. A second exchange uploads a failed training's checkpoint

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** One model served two exchanges. The one with no failed training uploaded the checkpoint, and its labels fell from an AUROC of 0.98 to 0.56.

**Cause.** Each exchange looked only at its own record.

**Fix.** New files get no date while any exchange that has the same model, or has written one of them, has an unfinished training.

**Test.** `test_no_other_exchange_uploads_a_failed_trainings_checkpoint`.
