# FILE-1. In a single-label exchange, a model with one logit uploaded "certain" for every item

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** Logits of -3 and +3 both became +15.875. A reader also gave 1.0 while only one class had labels.

**Cause.** A softmax over one class is always 1.

**Fix.** A lone output is the logit of a sigmoid, and a reader does not normalise a lone class. A model with several outputs that abstains from all but one is refused, since that one says nothing without the others.

**Test.** `test_one_answered_class_is_never_made_certain`.
