# SITE-20. What a failed training leaves behind is uploaded as a fresh model

State: fixed.

**How it showed.** A command wrote a first checkpoint and failed. The agent dated the checkpoint as new, and it replaced the good model in the consensus.

**Cause.** Files were dated by the last training that had begun, whatever became of it.

**Fix.** The record notes a training on disk before it begins, and only its success clears the note and dates the files. Until then, files that the agent has not dated before are not uploaded. That covers a loss of power too, after which the training is due at once.

**Cost.** After a failed training, a model that is put there by hand also waits for a training to succeed.

**Test.** `test_what_a_failed_training_leaves_behind_is_not_uploaded_as_a_new_model` and `test_what_a_training_that_was_cut_short_leaves_behind_is_not_uploaded`, in python/tests/test_agent_models.py.

**An independent check** found that a training could outlive its agent, and write a checkpoint after the next one had succeeded. The agent now ends the command's whole group of processes. In case it is killed, the command also inherits a lock, and no other training begins while that is held (`test_a_training_that_outlives_its_agent_has_no_checkpoint_uploaded`).
