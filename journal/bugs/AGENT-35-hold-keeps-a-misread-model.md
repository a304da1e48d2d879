# AGENT-35. A hold keeps a model that was learnt from misread items

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** Release 0.2 had learnt an inverted model from images that it misread. After the update it was held, with an AUROC of 0, while two of three hospitals were away.

**Cause.** A hold judged the labels, and never the model.

**Fix.** A class is not held if the model now falls as the labels that taught it rise, on the first shard. That left a model held at an AUROC of 0.73.
So the hold also ends if the newly learnt model follows those same kept labels clearly better: by 0.15 of correlation, or more on a small shard. No other margin was tried.

**Test.** `test_a_model_that_was_learnt_from_misread_items_is_not_held` and `test_a_poor_model_from_misread_items_is_not_held`.
