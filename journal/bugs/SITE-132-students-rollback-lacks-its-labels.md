# SITE-132. After a rollback, a student's command learnt from poor labels

State: fixed.

**Found by** following up a lead of an independent check.

**How it showed.** A student with its own command went back one model, and resumed. Four poor hospitals then replaced four good ones, and no hold began.

**Cause.** A student kept only the labels of its last training. The notes that the rollback put back named deleted ones. Without those, flatter labels may be a mended fault, and so are taken.

**Fix.** A student keeps the labels of each kept model, as a site does.

**Cost.** `model-labels` has a file for each kept model, and not just one. Labels that were deleted before this fix stay lost.

**Test.** `test_a_students_model_that_is_put_back_is_still_held_against_poor_labels`.
