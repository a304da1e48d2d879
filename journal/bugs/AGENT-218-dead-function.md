# AGENT-218. The watch crashed after its function's process had died

State: fixed.

**Found by** an independent check.

**How it showed.** One sound patient got a lasting error, and the next ended the watch.

**Cause.** Nothing asked whether the process was alive, and its death was blamed on the file.

**Fix.** The model is loaded again. A file gets an error only if it ends the process twice, or keeps it for five minutes. That limit is new: no older timer covers a function that hangs.

**Test.** `test_a_watch_outlasts_its_function`.

**Cost.** None.
