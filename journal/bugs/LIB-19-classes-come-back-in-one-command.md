# LIB-19. Uploads stay set aside if classes that were appended in turn come back in one command

State: fixed at level 2.

**Found by** an independent check of the fixes for sites.

**How it showed.** After a restore the operator appended two classes at once. Uploads that had only the first did not count, and a kept dataset could not be read.

**Cause.** The cluster takes only the numbers of classes that the exchange has had, and the reader did the same.

**Fix.** From a restore with no list until the operator confirms the repeated changes, classes that are appended together count as appended one by one. The reader takes any first classes. To widen an upload would have changed its digest, and to take any width at all times would let a wrong one through.

**Test.** `test_classes_that_were_appended_in_turn_may_come_back_together`.
