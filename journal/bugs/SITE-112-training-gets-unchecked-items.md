# SITE-112. A training command is given items that nobody checks

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** After a power cut had emptied items, the command failed at every turn, and nothing was fetched again.

**Cause.** Only prediction checked and mended items, and it came after the training.

**Fix.** Each item is checked before it is listed for the command. A damaged one is fetched again, or left out with a warning.

**Cost.** All labelled items are read once more before each training.

**Test.** `test_a_training_command_is_given_only_intact_items`.
