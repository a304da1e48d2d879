# SITE-139. A function that shuffled its rows was uploaded

State: fixed.

**Found by** an independent check of sites.

**How it showed.** With `shuffle=True` left in its loader, `check` and `status` were content, and the labels had an AUROC of 0.55.

**Cause.** The agent saw that the answers varied, and took that for noise.

**Fix.** Two answers that have the same rows, most of them in other places, stop the site with the cause. A first rule compared only the sorted columns, and now and then stopped a sound function that counts votes. A turn already asks a varying function again, so a sound one pays nothing.

**Cost.** `check` runs a function twice. One that also adds noise, always gives the same wrong order, or gives under eight distinct rows is not caught. Only a validation set shows those.

**Test.** `test_a_function_that_shuffles_its_rows_uploads_nothing` and `test_two_items_that_swap_their_votes_are_not_taken_for_shuffled_rows`.
