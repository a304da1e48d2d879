# FILE-48. A few reference items on another scale flattened the student

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** With 3% of the items in microvolts, and right labels, the student learnt almost nothing.

**Cause.** Their features outweighed all others in the least squares.

**Fix.** An item whose features lie four times further out than usual is read again. It counts as unreadable if it varies eight times more than its shard. The features alone cannot decide, since those of a rare finding stand out too.

**Test.** `test_a_reference_item_on_another_scale_teaches_nothing`.
