# FILE-91. A step that a later model no longer stated was still applied

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** A vendor's second file had `mean` and `std` built in, and stated only its size. The labels were off by 0.27 on average.

**Cause.** Only the stated steps were compared with the settings.

**Fix.** The record has the steps that the last file stated. A file that states others and drops one is refused while the settings have it. To refuse every step that a file does not state would have stopped sites that add their own.

**Cost.** A file that states no steps at all is not refused, nor is one that replaces a model which this agent never ran.

**Test.** `test_a_step_that_a_later_file_leaves_out_is_not_applied`.
