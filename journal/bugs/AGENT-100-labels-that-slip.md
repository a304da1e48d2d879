# AGENT-100. Labels that slipped by a row ruined a clinic's model

State: partly fixed. A first table can still hide a fault. [A later rule](../one-path-and-one-gate.md#limits-that-are-bugs) finds more misplaced columns than the rates below show.

**Found by** an independent check.

**How it showed.** The labels in a clinic's table were all one row off. The agent replaced a good model with a guess, and `status` said that all was well.

**Cause.** Every guard compared heads on the held-out cases, and so believed their labels. On misplaced labels a flat head has a lower loss than a good one.

**Fix.** `vetting.py` tests the table before anything learns from it. Each fault has a test that looks for that very rearrangement, so a table that has merely changed is not accused.

## What was tried

| design | result |
| --- | --- |
| The model in use has lost the skill that it claims, and the table does not teach itself | It refused 10% to 90% of sound tables from a new scanner. A small or weak table cannot teach itself. |
| The model in use as a witness of slips, always | It refused up to 100% of corrected tables, since it had memorised the slipped labels. The past now accuses only a table that is weaker than the last. |
| The labels that the same files had before, as a further witness | Kept. A shuffle changes the labels of known files, and a new scanner brings other files. |
| Four standard errors for every witness of a slip | It refused 12 of 600 sound tables with 14 weak classes, where about 2,000 slips are tried. The bar now rises with the number of columns. |
| Any validated consensus as a witness of swapped columns | Not kept, by reasoning: one faulty hospital could keep every new clinic out. It takes three skilled voices. |

## Rates

`python -m lab.tables --runs 24 --first-seed 6000`, on synthetic features and seeds that chose nothing. Each cell has the percentage of tables that were refused:
with a model in use and a consensus / with a model only / with a consensus only, as for a first table. The first seven rows are sound tables.

| table | 40 cases | 120 cases | 120, unlike | 120, softmax | 400, 14 weak classes |
| --- | --- | --- | --- | --- | --- |
| the same | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| doubled | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| other patients | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| a new scanner | 21 / 0 / 21 | 0 / 0 / 0 | 0 / 0 / 0 | 17 / 17 / 17 | 8 / 4 / 4 |
| a tenth relabelled | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| a slip corrected | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| half a slip corrected | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| slipped | 100 / 79 / 46 | 100 / 100 / 100 | 100 / 100 / 88 | 100 / 100 / 100 | 100 / 100 / 100 |
| slipped from the middle | 17 / 8 / 0 | 100 / 100 / 33 | 100 / 100 / 4 | 100 / 100 / 92 | 100 / 100 / 100 |
| shuffled | 100 / 83 / 46 | 100 / 100 / 96 | 100 / 100 / 92 | 100 / 100 / 92 | 100 / 100 / 58 |
| two columns swapped | 100 / 21 / 46 | 100 / 88 / 100 | 96 / 88 / 38 | 100 / 100 / 100 | 100 / 96 / 100 |
| one column slipped | 100 / 50 / 0 | 100 / 88 / 33 | 100 / 92 / 4 | - | 100 / 96 / 46 |
| one column shuffled | 96 / 50 / 0 | 100 / 88 / 0 | 100 / 92 / 0 | - | 92 / 88 / 0 |
| one column inverted | 100 / 50 / 92 | 100 / 88 / 100 | 100 / 92 / 58 | - | 100 / 96 / 100 |

"A new scanner" permutes the features, so that the model and the consensus have no skill left. It is refused if the table cannot teach itself either, or if the permutation happens to look like a swap of classes.
In the scene of the report the clinic now loses 0.003 of AUROC, over 12 runs. Real images were not tried.

## Limits

- Swapped or inverted columns teach themselves as well as right ones. With no past and no reliable consensus they pass, and their correction then needs `confirm-cases`.
- A first table with no consensus has only its own rows as a witness. None was refused for any of the seven faults, in 24 runs each with 40 and with 120 cases, from seed 9100.
- A shuffled column of files that the agent has never seen looks like a class that the backbone cannot learn.
- Forty cases seldom show a slip in half of the rows.

**Tests.** `test_labels_that_have_slipped_by_a_row_do_not_ruin_the_model`, and `test_agent_misplaced.py`. Seven older tests use inverted tables to try the guard behind this check, and now confirm them first.
