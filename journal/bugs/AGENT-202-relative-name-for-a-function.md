# AGENT-202. A function scored another patient's file

State: fixed.

**Found by** an independent check.

**How it showed.** With `--settings` from another folder, a relative name gave the score of the file of that name in the site's folder.

**Cause.** The function's process has the settings' folder as its own, and got the name as it was typed.

**Fix.** `Process.ask` makes each path absolute.

**Test.** `test_a_function_is_given_the_file_that_was_named_and_all_of_its_outputs_count`.

**Cost.** None.
