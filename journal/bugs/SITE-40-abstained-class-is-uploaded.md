# SITE-40. Predictions for a class that is not to be uploaded leave the site

State: fixed.

**How it showed.** The agent says to give a count of 0 for a class "that is not to be uploaded". An independent check found that the uploads still had the model's real predictions for it, which the administrator can export.

**Cause.** The column of such a class was blanked only for logits in a single-label exchange.

**Fix.** The client blanks it always, in uploads and in validation predictions.

**Cost.** Such a shard that is submitted again for the same model, after an update of the client, has other values, and gets `conflict`. Its first upload stands.

**Test.** `test_a_class_that_is_not_to_be_uploaded_does_not_leave_the_site`.

**Attack.** An independent check saw the test pass with the fix and fail with the blanking removed. In five kinds of upload of single-label probabilities, it looked at the last value sent for the withheld class, and that was blank each time.
