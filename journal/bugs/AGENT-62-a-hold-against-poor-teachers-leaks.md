# AGENT-62. A hold against poor teachers leaks

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** Four hospitals became poor, and retrained in each round. Within eight rounds one or two classes of three were taken, and fell from an AUROC of 0.98 to between 0.89 and 0.95. `status` warned.

**Cause.** Each round must bear out the kept labels, and one that does not resets the mark. A mean of poor models' logits has too low a mean.

**Fix.** The record notes that as many teachers' flatter labels have once borne the kept ones out. The hold then lasts, unless later labels contradict the kept ones, or show that they were only overconfident.

The trials had four teachers and eight rounds of retraining. Each cell counts the classes that lost over 0.02 of AUROC. The real ones are those of [the earlier trials](../weaker-labels.md), in 3 divisions of 14 classes.

| rounds | before | **once is enough** | also any lower mean that the slope explains |
| --- | --- | --- | --- |
| made up, poor, 30% positive, of 60 | 3 | 0 | 0 |
| made up, poor, 5% positive, of 60 | 50 | 29 | 2 |
| real, poor by noise of 1, of 42 | 13 | 6 | 3 |
| real, poor by noise of 2, of 42 | 6 | 4 | 4 |
| real, a shared noisy fault is mended, of 42 | 3 | 3 | 20 |
| real, a noisy and overconfident one is mended, of 42 | 3 | 3 | 35 |

The last rule holds far too many faults, so it was not built. In the second row's 29, the very first poor round is taken, and no hold begins. That is part of [L-15](L-15-the-hold-counts-teachers.md).
The worst loss that remains was 0.12 in the made-up classes, and 0.40 in a real one.

**Cost.** An agent that loses its record during a hold must have the labels borne out again.

**Test.** `test_a_hold_against_poor_teachers_outlasts_a_fall_of_their_mean`, and `test_a_hold_outlasts_poor_hospitals_that_retrain` on a real cluster.
