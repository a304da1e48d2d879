# LIB-41. A dict's indexes were ignored in `classes=`

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** A model's `label2id`, read from JSON with sorted keys, permuted the classes behind receipts. The AUROC fell from 0.99 to 0.5.

**Cause.** Any iterable was taken in its own order.

**Fix.** A set is refused, and so is a dict whose values number its keys in another order.

**Test.** `test_classes_with_no_order_or_another_are_refused`.
