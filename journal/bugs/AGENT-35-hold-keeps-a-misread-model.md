# AGENT-35. A hold keeps a model that was learnt from misread items

State: partly fixed.

**Found by** an independent check of the site agent.

**How it showed.** Release 0.2 had learnt an inverted model from images that it misread. After the update it was held, with an AUROC of 0, while two of three hospitals were away.

**Cause.** A hold judged the labels, and never the model.

**Fix.** A class is not held if the model now falls as the labels that taught it rise, on the first shard. A model that was harmed less than that is still held, so move it aside.

**Test.** `test_a_model_that_was_learnt_from_misread_items_is_not_held`.

**What stays open.** `test_a_poor_model_from_misread_items_is_not_held` is expected to fail: the model is held at an AUROC of 0.73. No stricter test of the fit has been tried.
