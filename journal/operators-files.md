# The operator's own files

## The problem

Three ordinary acts spoiled the labels or lost data, and each exited with 0.

- A list of sites under the headings `Name,Type,District` made every hospital a clinic, and `North`, `north` and `NORTH` three votes. AUROC fell from 0.99 to 0.09, and a site's kind could not be mended without new credentials.
- Validation labels went by position. Files `1.png` to `2000.png` sort otherwise than a spreadsheet's rows, the highest cardiomegaly label fell from 0.73 to 0.08, and the report blamed all 14 hospitals.
- `logitx backup - | gpg` wrote plaintext to a file named `-`, and nothing to the pipe.

## Tables

One reader, `cli/sheet`, serves the sites' list, the manifest's `--csv`, the validation labels and the audit labels. It finds the separator and the row of headings, and gathers every fault before anything is changed.

- **Guessing a missing kind** was the old behaviour, and the cause. A missing kind is now a fault, and `--kind` says it once. That breaks scripts which relied on the guess, so the changelog has the step.
- **Guessing a legacy encoding** was rejected. Two regions that differ in one accented letter would be read alike or apart by luck. Bytes that are not UTF-8 or UTF-16 are a fault in the cells where they matter, and are passed over elsewhere.
- **Item numbers for validation labels** were rejected: a sheet that counts from 1 would be one row off, silently. They go by file name alone.
- **A blank label** is unknown, not negative. People do leave absent findings blank, so a class with under a quarter as many 0s as 1s, and more blanks than 0s, is refused with that cause. A first form looked for a 0 in the whole table, and an independent check got healthy items labelled 0.88 through one such column.

## Labels in the wrong order

An array has no names, so it can still be wrong. The harm came from calibration: fitted to unrelated labels, it takes the lowest scale and turns every model into the prevalence.

- **A warning alone** leaves the labels flat until somebody reads it.
- **The identity for each model that fails** would also let a broken model through at full confidence wherever it takes part.
- **Chosen: the identity while every judge fails.** Hardly anybody has a quality weight then, so the consensus is about that of an exchange without a validation set. A first form asked only that nobody be skilled, which also holds for models that have not learnt anything yet, and those should be calibrated. They score about 1000, whereas a skilled model on wrong labels scores above it, since the scale cannot reach 0. So the median losses must average over 1000.
- **Any one skilled judge as a veto** missed 115 of 240 shuffled sets in an independent check, since among 14 hospitals and 14 classes one is lucky. With the mean of the best losses and the median judge, `TestOnlyLabelsOfOtherItemsFitNobody` misses none of 160, and has no false alarm in 160 draws of weak models and lone specialists.

Scores are frozen when the set is replaced, and would have brought their flat calibrations back at the moment of the repair. They are frozen with the identity instead.
The first two sites to upload are still flattened, since three judges are needed.
