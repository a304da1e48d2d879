# SITE-139. A function that shuffled its rows was uploaded

State: fixed.

**Found by** an independent check of sites.

**How it showed.** With `shuffle=True` left in its loader, `check` and `status` were content, and the labels had an AUROC of 0.55.

**Cause.** The agent saw that the answers varied, and took that for noise.

**Fix.** Two answers that have the same values in other rows stop the site, with the cause. A turn already asks a varying function again, so a sound one pays nothing.

**Cost.** `check` runs a function twice. One that also adds noise, always gives the same wrong order, or gives under eight distinct rows is not caught. Only a validation set shows those.

**Test.** `test_a_function_that_shuffles_its_rows_uploads_nothing`.
