# AGENT-33. The checkpoint of a failed first training is uploaded

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A function loaded its weights from a folder. The first training saved random ones and crashed, and they got receipts.

**Cause.** The source was dated before there were any weights, and the function's first trial took that date.

**Fix.** A first trial that follows an unfinished training names the model by what it predicts, so it has no date until a training succeeds.

**Test.** `test_the_checkpoint_of_a_failed_first_training_is_not_uploaded`.
