# SITE-135. A power cut after a training left an empty model

State: fixed.

**Found by** an independent check of the site agent, on real file systems.

**How it showed.** The power failed up to 15 s after `run --once` had ended well. On XFS, and on ext4 if the command had deleted the old file, the model then had 0 bytes. A command that goes on from its last model failed in every later turn.

**Cause.** The usual savers do not sync. The agent synced its record of the success, but not the model.

**Fix.** It syncs the model's files and their folders before it notes that a training has succeeded.

**Cost.** One sync of the model after each training. Checkpoints of which the agent does not know are not synced, so list them under `files`.

**Test.** `test_a_training_counts_as_finished_only_once_its_files_are_on_the_disk`. The check's own cuts now leave the model whole on both file systems.
