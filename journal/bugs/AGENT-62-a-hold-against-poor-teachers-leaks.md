# AGENT-62. A hold against poor teachers leaks

State: open.

**Found by** an independent check of the agent's fixes.

**How it showed.** Four hospitals became poor, and retrained in each round. Within eight rounds one or two classes of three were taken, and fell from an AUROC of 0.98 to between 0.89 and 0.95. `status` warned.

**Cause.** Each round must bear out the kept labels, and one that does not resets the mark. A mean of poor models' logits has too low a mean.

**Fix.** None was tried. The agent could remember that the kept labels have once been borne out.

**Test.** `test_a_hold_against_poor_teachers_outlasts_a_fall_of_their_mean`, which is expected to fail.
