# REC-18. Stale weights got a later date if an edit was undone with them

State: fixed.

**How it showed.** In an independent check of the agent's fixes, a site trained new weights, edited its function, and then put back both the first file and the stale weights. They got a receipt.

**Cause.** Files that had been seen before were given their last edition, whatever they now predicted.

**Fix.** An earlier edition that predicted the same goes first.

**Test.** `test_weights_that_are_put_back_with_an_earlier_file_have_their_old_date`.
