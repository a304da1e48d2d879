# LEAD-15. `labels()` raised `ValueError` if another thread learnt of an appended class

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** "cannot reshape array", at 5 of 16 appends.

**Cause.** It read the exchange before and after decoding.

**Fix.** `labels` and `dataset` decode by one description.

**Test.** `test_labels_keep_their_shape_if_another_thread_learns_of_a_class`.
