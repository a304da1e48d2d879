# One path to a score, and one gate to use

An independent check of release 0.4 found thresholds that came from another backbone, a shrunken copy, another processor or coarse features. It also found models that came into use unapproved or without flags, while `status` said that all was well.

## The path

A threshold is true only if the validation items went the way that patients go.

| part of the path | how it is known to be the same | what was not chosen |
| --- | --- | --- |
| The backbone and its steps | Each use of published features compares the backbone's key. | To check once a turn was the bug. |
| The operator's computer | The index has up to 64 features of each stand-in. They may differ by a twentieth of their spread among the items. | A list of processors that are alike would miss GPUs and releases of ONNX Runtime. |
| The site's computer | Saved outputs and thresholds are kept with the model's response to two made-up inputs. | Real items may be away when `predict` runs. |
| The images' size | The validation items come at their full size. | To refuse only a copy that is smaller than the input would leave the second resampling and the JPEG, which also change fine texture. |
| The rounding of features | Far values are exact, and the site bounds the effect on its own head. | To clip them would harm a rare finding, whose features look just the same. The codes alone cannot tell a coarse feature from a sparse one. |

## The gate

`gate.admit` runs under the lock, after the new file's trial. It reads the settings again, and fetches the thresholds before the model is used.
`in_use.findings` says what is wrong with the file that is in use. `status` calls it afresh, and a turn calls it last, whatever else has failed.

`approve` at first refused a candidate that had no thresholds. But with approval on, a round costs two of a generation's three scores, so that refused the third model of an ordinary rehearsal. It now says so, and `status` lists the lack.

## Limits that are bugs

These were listed as limits, though they happen with the default settings. Their tests are expected to fail again.

**A first table with one misplaced column (AGENT-100).** The consensus was trusted with only half of the skill that it claims, since the clinic's patients may differ. The table's other columns now show how much of it holds here. These are the percentages of first tables that are refused beside a skilled consensus, in 30 runs from seed 7000. The figures before are those of [the bug's page](bugs/AGENT-100-labels-that-slip.md), on other seeds.

| fault | 40 cases | 120 cases | 120, unlike | 400, 14 weak classes |
| --- | --- | --- | --- | --- |
| one column shuffled | 0, now 37 | 0, now 90 | 0, now 50 | 0, now 100 |
| one column slipped | 0, now 50 | 33, now 87 | 4, now 23 | 46, now 100 |

No sound table was refused, apart from those of a new scanner, as before. Small tables, and tables with no consensus, stay open.

**Forty cases beside a shifted consensus (L-49).** The consensus is moved to the prevalence of the cases that are not held out. These are mean AUROCs of 60 simulated clinics, with logits that are 3 too high. This trial took the prevalence from all the cases.

| consensus | before | always moved | moved if the cases then bear it out |
| --- | --- | --- | --- |
| good | 0.835 | 0.927 | 0.915 |
| fair | 0.791 | 0.851 | 0.827 |
| noise | 0.759 | 0.745 | 0.759 |
| the clinic's own uploads | 0.762 | 0.747 | 0.762 |
| those and noise | 0.760 | 0.733 | 0.738 |

The cases cannot exclude the last three rows, but three skilled voices do. So a class is always moved if it has three, and never otherwise.
In `python -m lab.contests --runs 30 --first-seed 7000`, the loss of that scene fell from 0.121 to 0.036, and the share of harmed clinics from 87% to 23%. The good and the echoing consensus are as before. A clinic whose patients are unlike the exchange's loses 0.013 in place of 0.011.

**No validation set (L-15, L-48, AGENT-64).** Two stricter guards were tried, and neither was kept. These are the losses of AUROC in thousandths, over 8 runs from seed 7000.

| scene | today | never renew a taught class | hold labels that contradict the last |
| --- | --- | --- | --- |
| hospitals improve, and the clinic's cases grow | 8 | 24 | 8 |
| two poor hospitals replace two good ones | 234 | 0 | 234 |
| three hospitals join, and invert a round | 966 | 0 | 0 |
| three hospitals join, and mend an inverted class | 0 | 965 | 965 |

Each moves the same loss to the mirror image. Only true labels or a person can choose, so the mend is to require a validation set or an approval.

**One liar with no audit (LIAR-1, LIAR-4, LIAR-5, LIAR-9),** and **unlisted weights (AGENT-1, AGENT-77),** were not attempted. The first needs the coordinator to tell sites which classes are audited. To require `files` for the second would stop every function that follows the earlier guides, and an empty list would change nothing.
