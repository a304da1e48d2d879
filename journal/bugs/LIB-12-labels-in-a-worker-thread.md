# LIB-12. `labels()` crashed in a thread that outlived the main one

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** "cannot schedule new futures after interpreter shutdown".

**Cause.** `side_by_side` used a `ThreadPoolExecutor`.

**Fix.** It uses plain threads.

**Test.** `test_a_thread_may_read_labels_after_the_main_one_has_ended`.
