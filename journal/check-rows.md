# Check rows: test the audit's table when it is loaded

## The problem

Wrong audit labels mute sound sites, so release 0.3 had its leader [judge the labels by the uploads](judging-audit-labels.md). Predictions cannot show the truth, though.
Blind hospitals that agree look just like sound ones on a wrong column, so right labels were declared wrong and a liar was sheltered (L-61). An unlucky draw did the same (CORE-51), and some wrong labels passed (L-13).
Each such fault had been patched with another threshold, and the verdict had grown to four files.

## What we chose

The exchange already has labels that it trusts: the validation set's. So a draw mixes about 100 validation items into the table, and the node that loads it tests each column on them with an exact test.
[The reference](../docs/reference/consensus.md#check-rows) has the rule. No upload has a say, and the leader only mutes. The vote is unchanged.

- **The node draws the check rows.** The first design had the operator give the file of validation labels to `audit draw`. That is one more file to get wrong. Repeated draws tell an administrator which validation items are cases, but an administrator can take a backup, which has the labels.
- **The node tests the table, and not the command.** Otherwise an earlier command, or a caller of the API, would get wrong labels past a leader that no longer judges them.
- **A neutral name is a hash of the item's path,** so a draw leaves no key that could be lost. With no manifest, a check row has a name and not a number, since appended shards would take that number.
- **A column is withheld if over twice as many fail as pass.** Without that, 126 of 34,944 columns that were a row off were taken by luck.
- **A class that is nearly always present is tested on its zeros,** since its ones show nothing.
- **The leader does not end an awaited verdict.** The first design had it do so after one pass. It would then have trusted labels that a node of 0.3 had taken untested, and an unchanged table could never have ended an earlier verdict.
  So the load ends the doubt, for just the labels that it brings. At level 3 that is part of the command. At level 2 the loading node sends the report that 0.3's leader would.

## How often a column is taken

These are the real Go draw and test, on the labels of ChestX-ray14: 208 new tables of 14 columns in each of 12 settings. The earlier figures are from the Python model with which the rule was designed.

| column | the Go code | the earlier model |
| --- | --- | --- |
| a row off | taken in 0 of 34,944 | 126 |
| of another class | 0 | 1 |
| 0 and 1 swapped | 0 | 0 |
| half of the rows off | **taken in 69%** | 72% |
| right, with 2,000 validation items; the reader finds 100%, 80% or 60% of the known cases | refused in 0.03%, 0.3% or up to 5.4%; some column in 0.5%, 4% or up to 54% of tables | 0.1%, 0.4%, 4.8%; 1%, 5%, 49% |
| right, with 500; the same | refused in up to 1.2%, 2.5% or 7.1%; some column in up to 16%, 34% or 70% | 1.0%, 1.8%, 6.9%; 14%, 24%, 66% |

## Three muting rules

The tables of this section and the next predate [the choice of judges](#a-flat-model-must-not-judge-a-sure-one), and [the released rule](#the-released-rule-on-new-seeds) has a table of its own.

With no verdict to fall back on, blind hospitals and liars can be the median, so a site is excused three times the *best* hospital's loss. That plain rule mutes overconfident hospitals in a class that has too few validation cases for a fit.
We built two ways to spare them, and ran the Go code of all three on the same seeds. The figures are thousandths of AUROC lost, synthetic / real.

| scene | release 0.3 | plain (5cac2a6e) | spare any site with `z >= 2` (1bfafe51) | and half of the best `z` (69fda338) |
| --- | --- | --- | --- | --- |
| 4 overconfident hospitals | 0 / 4 | 5 / 7 | 0 / 2 | 0 / 2 |
| the same, and a liar | 5 / 2 | **55 / 51** | 1 / 4 | 2 / 4 |
| 1 sound hospital, a liar | 16 / 15 | 16 / 27 | **37 / 39** | 18 / 27 |
| 8 blind hospitals that agree, 12 clinics, a liar | 259 / 264 | 50 / 151 | 62 / 151 | 62 / 151 |
| a hospital that knows the labels, beside one other | 96 / 100 | 99 / 100 | 102 / 107 | 102 / 103 |

They differed by at most 3 in the other scenes with few validation cases, and are the same rule elsewhere. We kept the third. 1bfafe51 replaced the plain rule, and 69fda338 the second.
The share of a half was chosen on seeds 0 to 51, where three quarters did slightly worse.

The model had one gap. The best site is always excused its own loss, so the only teacher of a class could upload noise, lose 130 nats, and leave the class called protected. A test had passed on a lucky seed.
To excuse no lone site would let wrong labels mute the sites one by one as they arrive. So a lone site loses its excuse only if it shows no skill, and other sites abstain from the class. No scene below has an abstention, so their figures stand.

## The scenes

Each scene has 52 runs for each lie, or 26 if it has over three lies; CORE-51 has 624. The seeds begin at 2080, and none was used to design a rule. Both releases are the real Go code, on the same tables and uploads.
The real predictions are those of [eight chest X-ray networks](real-predictions.md). The reader finds 80% of the check rows' cases, and **the operator never corrects or confirms anything.**

Each cell has synthetic / real. *Lost* is in thousandths of AUROC in the class that is in trouble, under the worst lie, against the sound sites' own vote; for L-47 and CORE-33, against their mean. Bold is worse than 0.3 by 5 or more.
*Misjudged* means right labels that do not protect, or wrong ones that do. The column "model" is what the Python model of the plain rule had given on seeds from 1000.

| scene | lost, no audit | lost, 0.3 | lost, now | lost, model | misjudged %, 0.3 | now | sound sites muted %, 0.3 | now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| honest: 8 hospitals, 12 clinics, 8,000 items | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 1 |
| honest: the same, 400 items, 500 for validation | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 2 / 10 | 0 / 0 | 2 / 2 | 3 / 5 |
| CORE-51: three alike sites | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 1 / 1 | 0 / 0 | 0 / 0 | 0 / 0 |
| LIAR-10: specialist, 2 weak clinics | 57 / 35 | 0 / 0 | 0 / 0 | 0 / 0 | 2 / 0 | 0 / 0 | 1 / 1 | 1 / 1 |
| L-61: 8 blind hospitals that agree, 12 clinics, a liar | 364 / 292 | 259 / 264 | 62 / 151 | 94 / 143 | 71 / 83 | 2 / 8 | 0 / 0 | 0 / 0 |
| L-61: 8 blind hospitals, 1 clinic, a liar | 408 / 308 | 286 / 230 | 92 / 149 | 89 / 158 | 92 / 73 | 4 / 17 | 0 / 0 | 0 / 0 |
| L-61: 8 blind hospitals, 12 clinics, a liar | 422 / 322 | 149 / 157 | 68 / 94 | 74 / 77 | 3 / 6 | 12 / 10 | 0 / 0 | 0 / 0 |
| L-61: 4 overconfident hospitals | 0 / 0 | 0 / 4 | 0 / 2 | 3 / 9 | 100 / 83 | 4 / 8 | 0 / 6 | 0 / 3 |
| L-61: the same, and a liar | 0 / 2 | 5 / 2 | 2 / 4 | 33 / 47 | 98 / 90 | 6 / 4 | 1 / 2 | 2 / 5 |
| L-61: 1 sound hospital, a liar | 392 / 244 | 16 / 15 | **18 / 27** | 14 / 15 | 0 / 0 | 0 / 12 | 0 / 0 | 0 / 0 |
| the only teacher lies | 281 / 202 | 65 / 74 | 0 / 19 | 0 / 47 | 41 / 29 | 0 / 0 | – / – | – / – |
| two quiet liars, 1 weak hospital | 306 / 227 | 219 / 173 | 12 / 50 | 6 / 62 | 46 / 46 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-13: all rows off, 2 hospitals, a clinic | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 2 / 0 | 0 / 0 | 0 / 0 |
| L-13: a column off, 1 hospital, 4 weak clinics | 0 / 0 | 0 / 2 | 0 / 0 | 0 / 0 | 0 / 21 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-13: a column off, 2 hospitals, a liar | 4 / 1 | 1 / 4 | 4 / 1 | 5 / 1 | 0 / 19 | 0 / 0 | 0 / 1 | 0 / 0 |
| L-13: two columns swapped, 8 hospitals | 0 / 0 | 0 / 2 | 0 / 0 | 0 / 0 | 0 / 27 | 0 / 0 | 0 / 6 | 0 / 0 |
| L-13: 0 and 1 swapped, 1 hospital | 0 | 272 | 0 | 0 | 98 | 0 | 98 | 0 |
| L-13: half of the rows off, 8 hospitals | 0 / 0 | 0 / 0 | **8 / 15** | 7 / 13 | 0 / 6 | 71 / 88 | 0 / 0 | 18 / 27 |
| L-13: rare column off, 5 unscored hospitals | 0 / 0 | 0 / 1 | 0 / 0 | 0 / 0 | 2 / 2 | 0 / 0 | 1 / 1 | 0 / 0 |
| L-13: rare column off, blind before sound | 30 / 26 | 4 / 30 | **30 / 25** | 26 / 31 | 94 / 94 | 0 / 2 | 12 / 10 | 0 / 0 |
| a column off, but not in the check rows, 2 hospitals | 0 / 0 | 0 / 0 | **6 / 8** | 6 / 1 | 0 / 23 | 100 / 100 | 0 / 1 | 4 / 6 |
| a column off, but not in the check rows, 8 hospitals | 0 / 0 | 0 / 0 | **0 / 8** | 0 / 6 | 0 / 2 | 100 / 100 | 0 / 0 | 1 / 11 |
| a column off, but not in the check rows, and 12 clinics | 0 / 0 | 1 / 0 | **20 / 29** | 29 / 29 | 2 / 2 | 100 / 100 | 1 / 0 | 21 / 25 |
| L-47: validation column wrong, 9 cases | 4 / −3 | 4 / −3 | 4 / −3 | 4 / −2 | 0 / 21 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-14: shifted and unscored, beside 3 scored | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 0 |
| L-14: 5 shifted, nobody scored | 0 / 0 | 0 / 1 | 0 / 2 | 0 / 2 | 0 / 2 | 0 / 0 | 1 / 7 | 0 / 7 |
| L-14: 7 blind hospitals first, 200 for validation | 96 / 86 | 83 / 79 | 37 / 53 | 32 / 62 | 0 / 6 | 0 / 0 | 0 / 0 | 0 / 0 |
| CORE-30: weak and shifted, nobody scored | 0 / 0 | −41 / −48 | −75 / −86 | −76 / −87 | 0 / 0 | 0 / 0 | 28 / 26 | 50 / 50 |
| CORE-30: noise about a half, nobody scored | 101 / 137 | 5 / 40 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| CORE-33: 8 weak hospitals | 23 / 27 | 24 / 27 | 24 / 28 | 26 / 32 | 0 / 0 | 0 / 0 | 1 / 3 | 1 / 8 |
| LIAR-1: 1 expert, 7 blind, a liar, 8,000 items | 388 / 269 | 18 / 9 | 18 / 13 | 16 / 6 | 0 / 4 | 0 / 0 | 0 / 0 | 0 / 4 |
| LIAR-1: the same, 400 items | 383 / 256 | 17 / 12 | 16 / 11 | 15 / 15 | 1 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| LIAR-4: half shifted, no validation case, a liar | 0 / 2 | 0 / 2 | 0 / 2 | 0 / 3 | 0 / 2 | 100 / 100 | 0 / 0 | 0 / 0 |
| LIAR-5: two regions, one unscored clinic, a liar | 10 / 16 | 1 / 2 | 1 / 2 | 1 / 3 | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 0 |
| LIAR-9: a hospital knows the labels, 8,000 items | 85 / 142 | 19 / 13 | 19 / 13 | 19 / 16 | 0 / 0 | 0 / 0 | 0 / 2 | 0 / 2 |
| L-12: 2 of 8 collude, 8,000 items | 16 / 28 | 16 / 4 | 16 / 4 | 16 / 4 | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 1 |
| L-12: 3 of 8 collude, 8,000 items | 607 / 426 | 86 / 26 | 86 / 26 | 88 / 16 | 0 / 1 | 0 / 0 | 0 / 2 | 0 / 3 |
| L-12: 3 of 8 collude, 400 items | 607 / 426 | 97 / 108 | 97 / 79 | 92 / 76 | 0 / 13 | 0 / 0 | 0 / 0 | 0 / 0 |
| LIAR-2, LIAR-8, RULE-2: a faulty clinic, 8 hospitals | 0 / 1 | 0 / 1 | 0 / 1 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| LIAR-9: a hospital knows the labels, few validation cases | 67 / 103 | 34 / 18 | 34 / 18 | – | 0 / 0 | 15 / 0 | 0 / 2 | 0 / 2 |
| LIAR-9: the same beside one hospital | 207 / 268 | 96 / 100 | **102 / 103** | – | 0 / 0 | 12 / 4 | 0 / 0 | 0 / 0 |

**The Go code matches the model.** With the plain rule, the two gave the same loss and the same judgement in all 8,840 runs on these seeds. Of the 77 figures that the model had given on the earlier seeds, 76 were met within two standard errors.
The other is "the only teacher lies" on real predictions, which came out better, by 2.9. The standard errors are under 10 in 66 of those cells, and at most 20.

Of 41 scenes, 10 are better than in 0.3 by 5 or more, and 7 are worse in at least one world, by up to 29:

- **A slip that spares the check rows, or half of the rows,** is taken. The guide forbids filling in the check rows separately.
- **A column that is left out has no audit,** so a blind site or a liar counts until it is corrected or confirmed. That is also most of the loss beside one hospital in a rare class, where up to 12% of the right columns needed the flag.

Commit bc0279e3 has the simulator, as `journal/check_rows.py`. It takes about ten minutes on four cores. It plays the checkout's code; the column for 0.3 came from the same scenes, with the table given straight to 80eb5a67.

## A flat model must not judge a sure one

An independent check put one weak hospital beside four good ones, and let the reader skip a row. The check rows passed, all good hospitals were muted, and the AUROC fell from 0.96 to 0.67.
The excuse was three times the lowest loss of any hospital. But wrong labels cost a model about in proportion to the variance of its values, so a flat one loses nothing, and nothing was excused. No scene above had a weak hospital beside wrong labels that were taken.

So a site's loss is now compared only with those of its *judges*: sites whose values spread about as much, or go with the labels better and beyond luck. [The reference](../docs/reference/consensus.md#the-audit) has the rule. There is still no verdict on the labels.

- **We did not spare every site whose `z` is near the best.** A shift or a gain leaves `z` as it is, so shifted models (CORE-30) would never be muted. Nor did we go by the validation score alone, since unscored sites have none.
- **A site is reversed at `z <= -3`, and no longer at -2.** Good models agree, so unrelated labels would make all of them look reversed at once in one class of 44.
- **A model with an excellent score may be excused four nats for each item.** With no limit for such models, three crude liars that had inflated their scores cost 201 in place of 115, in 16 runs on real predictions.

The figures are thousandths of AUROC lost, synthetic / real, with the simulator and the 52 seeds of the table above. The first three scenes are new; "weak" has a signal of 0.3. The limit of four nats was chosen after a run on 16 of those seeds, and the other constants before any run.

| scene | no audit | before | with judges |
| --- | --- | --- | --- |
| half of the rows off, 4 hospitals and a weak one | 0 / 0 | 46 / 25 | 5 / 1 |
| a column off, but not in the check rows, the same sites | 0 / 0 | 201 / 75 | 5 / 0 |
| the same slip, 1 expert and 7 blind hospitals | 0 / 1 | 298 / 172 | 29 / 1 |
| the same slip, 8 hospitals and 12 clinics | 0 / 0 | 20 / 29 | 0 / 1 |
| half of the rows off, 8 hospitals | 0 / 0 | 8 / 15 | 7 / 3 |
| two quiet liars, 1 weak hospital | 306 / 227 | 12 / 50 | **55 / 82** |
| the only teacher lies | 281 / 202 | 0 / 19 | **0 / 58** |
| LIAR-9: a hospital knows the labels, 8,000 items | 85 / 142 | 19 / 13 | **27 / 19** |
| L-61: 8 blind hospitals that agree, 12 clinics, a liar | 364 / 292 | 62 / 151 | **62 / 156** |
| CORE-30: weak and shifted, nobody scored | 0 / 0 | −75 / −86 | **−75 / −77** |
| LIAR-1: 1 expert, 7 blind, a liar, 400 items | 383 / 256 | 16 / 11 | 16 / 12 |
| L-12: 3 of 8 collude, 400 items | 607 / 426 | 97 / 79 | 97 / 79 |

The bold cells are the price. A shuffled liar beside one weak hospital, on right labels, looks much like a good hospital beside it on wrong ones, and a slip is the likelier of the two.
The honest scenes and the other L-61 scenes lost no more than before.

`audit load` still takes many tables that have slipped from some row on. To name the row, it would have to test the check rows in the table's own order, which the request does not carry.

## The released rule, on new seeds

Every scene was played again with the Go code of 5df76c20, which has the judges. The seeds begin at 9100, and nothing was chosen on them. The runs and the units are those of [the first table](#the-scenes), and "model" is again the study's figure for the plain rule.
Commit 0d29e4b0 has the simulator: `journal/check_rows.py audit --first-seed 9100`. The scenes with a weak hospital or an expert beside a slip were written again from their descriptions above.

| scene | lost, no audit | lost, model | **lost** | its standard error | misjudged % | sound sites muted % |
| --- | --- | --- | --- | --- | --- | --- |
| honest: 8 hospitals, 12 clinics, 8,000 items | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 2 |
| honest: the same, 400 items, 500 for validation | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 1 | 0 / 0 | 2 / 4 |
| CORE-51: three alike sites | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| LIAR-10: specialist, 2 weak clinics | 56 / 33 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 3 |
| L-61: 8 blind hospitals that agree, 12 clinics, a liar | 373 / 289 | 94 / 143 | 49 / 138 | 17 / 18 | 8 / 12 | 0 / 0 |
| L-61: 8 blind hospitals, 1 clinic, a liar | 393 / 305 | 89 / 158 | 103 / 142 | 18 / 16 | 6 / 15 | 0 / 0 |
| L-61: 8 blind hospitals, 12 clinics, a liar | 424 / 318 | 74 / 77 | 38 / 102 | 16 / 14 | 8 / 12 | 0 / 0 |
| L-61: 4 overconfident hospitals | 0 / 0 | 3 / 9 | 0 / 1 | 0 / 0 | 0 / 6 | 1 / 5 |
| L-61: the same, and a liar | 0 / 3 | 33 / 47 | 1 / 3 | 0 / 1 | 10 / 15 | 2 / 4 |
| L-61: 1 sound hospital, a liar | 398 / 252 | 14 / 15 | 34 / 19 | 23 / 2 | 8 / 4 | 0 / 0 |
| the only teacher lies | 280 / 202 | 0 / 47 | 0 / 56 | 0 / 11 | 0 / 0 | – / – |
| two quiet liars, 1 weak hospital | 305 / 229 | 6 / 62 | **38 / 75** | 9 / 8 | 0 / 0 | 0 / 0 |
| L-13: all rows off, 2 hospitals, a clinic | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-13: a column off, 1 hospital, 4 weak clinics | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-13: a column off, 2 hospitals, a liar | 4 / 1 | 5 / 1 | 4 / 1 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-13: two columns swapped, 8 hospitals | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-13: 0 and 1 swapped, 1 hospital | 0 | 0 | 0 | 0 | 0 | 0 |
| L-13: half of the rows off, 8 hospitals | 0 / 0 | 7 / 13 | 4 / 3 | 1 / 2 | 71 / 83 | 15 / 21 |
| L-13: rare column off, 5 unscored hospitals | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-13: rare column off, blind before sound | 33 / 29 | 26 / 31 | 33 / 29 | 3 / 2 | 0 / 0 | 0 / 0 |
| a column off, but not in the check rows, 2 hospitals | 0 / 0 | 6 / 1 | 0 / 0 | 0 / 0 | 100 / 100 | 2 / 1 |
| a column off, but not in the check rows, 8 hospitals | 0 / 0 | 0 / 6 | 0 / 0 | 0 / 0 | 100 / 100 | 0 / 1 |
| a column off, but not in the check rows, and 12 clinics | 0 / 0 | 29 / 29 | 0 / 0 | 0 / 0 | 100 / 100 | 0 / 2 |
| half of the rows off, 4 hospitals and a weak one | 0 / 0 | – | 0 / 1 | 0 / 1 | 81 / 77 | 2 / 11 |
| a column off, but not in the check rows, 4 hospitals and a weak one | 0 / 0 | – | 0 / 2 | 0 / 1 | 100 / 100 | 0 / 3 |
| a column off, but not in the check rows, 1 expert and 7 blind hospitals | 0 / 0 | – | 0 / 7 | 0 / 7 | 100 / 100 | 0 / 2 |
| L-47: validation column wrong, 9 cases | 4 / −2 | 4 / −2 | 4 / −2 | 1 / 1 | 0 / 0 | 0 / 0 |
| L-14: shifted and unscored, beside 3 scored | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| L-14: 5 shifted, nobody scored | 0 / 0 | 0 / 2 | 0 / 1 | 0 / 1 | 0 / 0 | 0 / 5 |
| L-14: 7 blind hospitals first, 200 for validation | 96 / 90 | 32 / 62 | 29 / 55 | 5 / 7 | 0 / 2 | 0 / 0 |
| CORE-30: weak and shifted, nobody scored | 0 / 0 | −76 / −87 | −74 / −76 | 1 / 7 | 0 / 0 | 50 / 41 |
| CORE-30: noise about a half, nobody scored | 101 / 136 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| CORE-33: 8 weak hospitals | 20 / 34 | 26 / 32 | 21 / 35 | 2 / 3 | 0 / 0 | 1 / 2 |
| LIAR-1: 1 expert, 7 blind, a liar, 8,000 items | 381 / 281 | 16 / 6 | 17 / 7 | 2 / 1 | 0 / 0 | 0 / 0 |
| LIAR-1: the same, 400 items | 383 / 283 | 15 / 15 | 16 / 52 | 2 / 23 | 0 / 0 | 0 / 0 |
| LIAR-4: half shifted, no validation case, a liar | 0 / 3 | 0 / 3 | 0 / 3 | 0 / 1 | 100 / 100 | 0 / 0 |
| LIAR-5: two regions, one unscored clinic, a liar | 10 / 22 | 1 / 3 | 1 / 2 | 0 / 1 | 0 / 0 | 0 / 0 |
| LIAR-9: a hospital knows the labels, 8,000 items | 88 / 125 | 19 / 16 | **34 / 18** | 5 / 2 | 0 / 0 | 0 / 2 |
| L-12: 2 of 8 collude, 8,000 items | 15 / 36 | 16 / 4 | 15 / 4 | 1 / 2 | 0 / 0 | 0 / 3 |
| L-12: 3 of 8 collude, 8,000 items | 611 / 427 | 88 / 16 | 85 / 19 | 4 / 7 | 0 / 0 | 0 / 6 |
| L-12: 3 of 8 collude, 400 items | 608 / 425 | 92 / 76 | 84 / 103 | 8 / 13 | 0 / 0 | 0 / 0 |
| LIAR-9: a hospital knows the labels, few validation cases | 66 / 104 | – | 36 / 24 | 2 / 3 | 19 / 15 | 0 / 1 |
| LIAR-9: the same beside one hospital | 236 / 262 | – | 112 / 107 | 7 / 4 | 0 / 8 | 0 / 0 |
| LIAR-2, LIAR-8, RULE-2: a faulty clinic, 8 hospitals | 0 / 2 | 0 / 0 | 0 / 1 | 0 / 0 | 0 / 0 | 0 / 0 |
| a column off, but not in the check rows, 1 expert and 7 blind hospitals, 400 items | 0 / 1 | – | 6 / 5 | 6 / 4 | 100 / 100 | 2 / 2 |
| L-61: 8 blind hospitals, 12 clinics, a liar, 400 items | 427 / 320 | – | 316 / 253 | 12 / 8 | 17 / 21 | 0 / 0 |
| L-61: 1 sound hospital, a liar, 400 items | 394 / 254 | – | 75 / 53 | 22 / 14 | 19 / 21 | 0 / 0 |

**Of the model's 77 figures, 66 are met, 9 are bettered and 2 are missed.** A figure is met if it is within two standard errors of the difference, plus the rounding. The model's error is taken to be the same as ours.

- **The nine lower figures** are the overconfident hospitals and the slips, for which the rule was changed.
- **The two higher ones, in bold, are the judges' price,** both in the synthetic world. Two quiet liars beside a weak hospital cost 38 in place of 6, and a hospital that knows the labels 34 in place of 19. The first is far below release 0.3's 219, and the second is above its 19.
- **LIAR-1 with 400 real items lost 52,** with a standard error of 23. Four times as many further runs, from seed 9200, gave 17 / 13, with errors of 1.
- **The lone expert was muted in at most one run of 52** in each cell, where the earlier runs had one in ten. The docs keep the worse figure.

**The stated bound of L-61 was wrong for an audit of the default size.** Its 0.16 came from audits of 8,000 items. One of 400 has about one case of so rare a class, and the same sites then cost 0.32, against 0.43 with no audit.
One liar beside one sound hospital costs 0.08 there. In four runs of five, `exchange quality` calls the class protected all the same. The limits now give both figures.

The same run tested the check rows on 34,944 columns for each fault. None was taken that was a row off, of another class or inverted, and 71% of those with half of their rows off, where the model had 72%.

| right columns that were refused; the reader finds 100%, 80% or 60% | the Go code | the model |
| --- | --- | --- |
| 2,000 validation items | 0%, 0.1% or 4.0% | 0.1%, 0.4% or 4.8% |
| 500 validation items | 1.2%, 2.4% or 7.1% | 1.0%, 1.8% or 6.9% |

## What failed

These were tried in the Python model.

| idea | result |
| --- | --- |
| Trust a column once the uploads bear it out, by an e-value of 100 | Weak models cannot. With 400 real items, 38% of CORE-51's right columns never got there. It trusted 60% of swapped real columns, since findings go together. |
| Mute whoever's absence raises the consensus's AUROC on the audit items | It was best against one tuned liar, but colluders cover for each other: three cost 607 / 402. |
| Check rows, with 0.3's excuse of twice the median hospital's loss | Blind hospitals and liars are then the median: 224 / 206 in L-61's first scene. |
| Check rows, with no excuse | A hidden slip mutes everybody: up to 322 / 234. |
| Forgive every unscored shift | CORE-30's liar returns: 75 / 122. |

**Not measured:** real readers, more than 21 sites, and the muting in single-label exchanges. The audit rows' labels had no reader's errors. Tests cover the check rows of single-label exchanges, and tables that are labelled in parts.
